# A recovery accepts seeds from before and after an agent's part of a purge

**Found by** a model that reviewed a [relaxed check](checker-rejects-seeds-of-one-state.md) of the simulator.

**Symptom.** The agent erased a purged history between the seeds of two nodes. They had different records for the customer, and only the later one had the unfinished purge. `region recover` accepted them.
Whether the purged values could then outlast the receipt was not tested.

**Cause.** The seeds' checksum named the customers with an inexact state, but not that state. A customer who was created after the seeds' time is inexact in both.

**Fix.** The checksum also covers each header's unfinished purges, which a state from before the purge omits.

**Cost.** The operator must seed some nodes again in that case, as the refusal says.

**Test.** `SeedConsistencyTest.detectsSeedsFromBeforeAndAfterPurgeInBackup` failed before.

**Second fix.** The checksum is that of the audit, which precedes the copy. If the agent finished the purge between them, the seeds still differed unnoticed, and the audit had judged another state.
The audit now keeps each customer's share of the checksum, its match and its time, unless they are the default. The copy compares every first part with them, and fails on a difference, also after a salvage.
The operator must then empty the directory, as after any seed with another checksum. The simulator's operator does so once, and only if the repository has changed. `detectsPurgeBetweenAuditAndCopy` failed before.

# A recovery accepts seeds from before and after an agent's part of a purge

**Found by** a model that reviewed a [relaxed check](checker-rejects-seeds-of-one-state.md) of the simulator.

**Symptom.** The agent erased a purged history between the seeds of two nodes. They had different records for the customer, and only the later one had the unfinished purge. `region recover` accepted them.
Whether the purged values could then outlast the receipt was not tested.

**Cause.** The seeds' checksum named the customers with an inexact state, but not that state. A customer who was created after the seeds' time is inexact in both.

**Fix.** The checksum also covers each header's unfinished purges, which a state from before the purge omits.

**Cost.** The operator must seed some nodes again in that case, as the refusal says.

**Test.** `SeedConsistencyTest.detectsSeedsFromBeforeAndAfterPurgeInBackup` failed before.

**Open.** The checksum is that of the audit, which precedes the copy. If the agent finishes the purge between them, the seeds still differ unnoticed, as in seed 3,001,298, and the audit has judged another state.
`detectsPurgeBetweenAuditAndCopy` is expected to fail. No fix was tried: the seeder could compare each copied header with the audit's and fail, but a repeat must then accept the partial seed of another checksum.

# A backup lacks the first states of a customer who has arrived

**Found by** a model that checked recorded histories against the backups.

**Symptom.** The destination's agent was paused for 13 s, while a customer arrived and overwrote a record twice. `backup export` refused every time before the second write.

**Cause.** The arrival's snapshot is read from the present records, and omits those that were written since. Their values at the arrival were gone, so the history began with the last write before the snapshot.

**Fix.** Each replica notes the time of an arrival, a purge or a clearing restore in memory. Until every agent's restore point has passed it, and at most for the feed's retention, the leader adds the replaced records to each change, as one system record.
That record expires with the journal, and moves and purges omit it likewise. The agent stores its records as a part of the snapshot. A write without it, such as one that would exceed 8 MiB or whose leader has restarted since, still ends a gap.

Two options were rejected by reasoning. Starting the history at the first write of each omitted key needs no new format, but a ledger has a new key in every write, and the agent cannot tell that it was absent before.
A second copy of all staged records would double the disk writes of every move. A first version kept the arrival's time in the placement, which would have ended the sharing of placements among arrived customers in the index.
Random seeds found that the second one read a change through a view which the lookup of a pending record reuses.

**Cost.** It needs feature level 2. For a few seconds after an arrival in a jurisdiction with an agent, or while that agent is behind, each write of the customer reads and logs the old values. The effect on speed was not measured.

**Tests.** `BackupCoverageTest.hasStateOfCustomerWhoArrivedDuringAbsenceOfAgent` fails without the fix. Two more tests there cover the limit and a purge.

# A backup lacks the first states of a customer who has arrived

**Found by** a model that checked recorded histories against the backups.

**Symptom.** The destination's agent was paused for 13 s, while a customer arrived and overwrote a record twice. `backup export` refused every time before the second write.

**Cause.** The arrival's snapshot is read from the present records, and omits those that were written since. Their values at the arrival were gone, so the history began with the last write before the snapshot.

**Fix.** Each replica notes the time of an arrival, a purge or a clearing restore in memory. Until every agent's restore point has passed it, and at most for the feed's retention, the leader adds the replaced records to each change, as one system record.
That record expires with the journal, and moves and purges omit it likewise. The agent stores its records as a part of the snapshot. A write without it, such as one that would exceed 8 MiB, still ends a gap.

Two options were rejected by reasoning. Starting the history at the first write of each omitted key needs no new format, but a ledger has a new key in every write, and the agent cannot tell that it was absent before.
A second copy of all staged records would double the disk writes of every move. A first version kept the arrival's time in the placement, which would have ended the sharing of placements among arrived customers in the index.
Random seeds found that the second one read a change through a view which the lookup of a pending record reuses.

**Cost.** It needs feature level 2. For a few seconds after an arrival in a jurisdiction with an agent, or while that agent is behind, each write of the customer reads and logs the old values. The effect on speed was not measured.

**Tests.** `BackupCoverageTest.hasStateOfCustomerWhoArrivedDuringAbsenceOfAgent` fails without the fix. Two more tests there cover the limit and a purge.

**Second fix.** A restart, or 16,384 later such customers, made a replica forget the arrival. It now keeps the latest time that it may have forgotten. Until the restore points have passed that time, and at most for the feed's retention,
the leader adds the replaced records for every customer whose generation is not 0. That costs those customers' writes a read and a second value for a few seconds after a restart, and longer while an agent is down; it was not measured.
`hasStateOfArrivalAfterRestartOfAllNodes` failed before. The limit of 16,384 has no test.

**Third fix.** A replica that had got the arrival by a copy from a peer had not noted it. It now notes each copied customer who has changed after the restore point, and may have had a replacement.
A clearing restore in generation 0 leaves no trace but the epoch, so that test, and the rule after a restart, now include every epoch above 1. Re-homed customers therefore pay the same cost after a restart.
`hasStateOfArrivalThatNextLeaderGotByCopy` and `hasStateOfRestoreThatReplacedAllRecordsBeforeRestart` failed before.

**Open.** These gaps are refused by name.

| Gap | Attempt, or why no fix is possible |
|---|---|
| A write above 8 MiB with its replaced records (`hasStateOfArrivalBeforeOverwriteOfLargeRecords`) | A limit of 16 MiB was built and undone. It kept the state before an overwrite of 4 MiB, but one write can delete any number of such values, a record holds 15 MiB, and a frame 24 MiB. The old values would have to stay in the store, which keeps one version per key. |
| More than 2 KiB on full disks | Storing them was the earlier behavior, and [stopped erasures](replaced-records-use-up-log-reserve.md). |
| An absence beyond the feed's retention (`hasStateFromAbsenceBeyondRetentionOfFeed`) | The nodes have dropped those values, as the retention orders. Keeping them for a dead agent has no bound, and would fill the nodes' disks. |
| A recovery during the absence (`hasStateBetweenRecoveryAndNewSnapshot`) | Built and undone: the first window of the new incarnation ended at the agent's old position, and every write after a recovery had its replaced records. The test still failed. The feed postponed those snapshots, since the journal had no chain from that position, and then sent the newest state. |

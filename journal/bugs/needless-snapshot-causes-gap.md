# A needless snapshot leaves a short gap in a backup

**Found by** the simulator.

**Symptom.** In seed 12562 at `4cd744b1`, without any fault, a customer's history had a gap of 0.3 s just after the first backup. A read in it
returned the next complete state and said so, so no answer was wrong.

**Cause.** `CleaningPass` requests a repair for a resident without a complete snapshot, also while the feed is still delivering that snapshot.
`PartitionFollower` ran the repair later without checking again. The second snapshot ends the intact chain, and is complete only after the writes that it spans.

**Fix.** Before a repair starts, `RepairQueue` drops the customers who are neither damaged nor lack a snapshot.

**Test.** `BackupHistoryTest.takesNoSecondSnapshotIfCleanerFindsTheFirstUnfinished` fails without the fix.

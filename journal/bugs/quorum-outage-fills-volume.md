# A node without a quorum filled its volume with empty log segments

**Found by** a model that tested the disks, on real processes.

**Symptom.** All nodes were killed under load, and one started 50 s before the next. After 30 s its log grew until 1 MiB was free.
The jurisdiction refused writes, and the node stayed full after a restart.

**Cause.** After 30 s a checkpoint may copy the whole unapplied log. It reserved twice that size for every shard, and the log
allocated until the disk was full. The store could then not save the entries, so nothing was ever truncated.

**Fix.** The copy is made only if it releases a checkpoint's worth of log, or an erasure waits for it. A reservation takes nothing
unless all of it fits and as much again stays free. Until then, checkpoints save only the store; before, they did not start at all.

**Tests.** `LongLogRestartTest.logDoesNotGrowWithoutQuorum`, `SegmentedLogTest.reservationTakesNothingUnlessItLeavesAsMuchFree`.

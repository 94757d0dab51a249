# A shutdown under load did not record the end of the log

**Found by** a model that tested [the fix for zeroed log tails](zeroed-log-tail.md), on real processes.

**Symptom.** A node got SIGTERM while writes went on, and its last log blocks were then zeroed. It formed a quorum with a lagging
node, and acknowledged writes were lost. 3 of 12 shutdowns left acknowledged writes behind the recorded end.

**Cause.** A shutdown only started an asynchronous write of the manifest at each tick. The follower went on syncing and
acknowledging after the last one.

**Fix.** `SharedLog.shutDown` writes the manifest after the commit and maintenance queues have stopped. It is separate from `close`,
with which checkers release a log that they must not change.

**Test.** `SharedLogTest.lostTailAfterShutdownIsReportedAsDamage`.

**Cost.** Up to two small syncs per log at a shutdown.

# The replay of a committed result waits for an unrelated write

**Found by** a model that tested stalled disks on real processes.

**Symptom.** One region was down and the log of a second hung. The repeat of an acknowledged payment got 504 if its customer had any pending write.

**Cause.** A stored result is looked up in applied plus pending state, so every replay waited for the customer's last proposal.

**Fix.** A result that was read from applied state is sent at once. During a stall, the limits on uncommitted entries no longer refuse a replay.

**Test.** `StalledQuorumTest.committedResultIsReplayedBesideAPendingWrite` failed without the fix. On real processes, two replays got 504 before
and 200 after.

**Cost.** None is known.

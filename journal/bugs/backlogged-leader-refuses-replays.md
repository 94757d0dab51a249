# A leader with stalled checkpoints refuses replays

**Found by** a model that tested stalled disks on real processes.

**Symptom.** One region was down and the checkpoints of a second were stalled. Its groups served reads, but answered the replay of an
acknowledged payment with 429.

**Cause.** `WriteExecutor` admitted replays past its backlog check only if `Leader.isBlockedByStall`, which ignores the leader's own checkpoints.

**Fix.** A shard that reports stalled writes admits the replay of a committed result too.

**Test.** `StoreBacklogTest.backloggedLeaderReplaysCommittedResultAndRefusesNewWrite` failed without the fix. With it, 6 of 6 replays succeeded
in one run on real processes.

**Cost.** After 1 s of continuous backlog, the shard looks up a stored result before it refuses a write.

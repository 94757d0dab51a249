# A drained node kept a partition's logs in its heap

**Found by** a model that tested moves and erasures.

**Symptom.** After a drain and a later erasure, the live heap of the drained node still had the values.

**Cause.** The shard's reusable request task referred to the partition of its last request. On a drained shard, no later
request replaced that reference.

**Fix.** The shard discards the task when a partition leaves. The test then found a second path, through the streaks of
`HomeAdvisor`, so it discards those too.

**Test.** `DrainTest.drainedShardHoldsNoPartitionInMemory`, which follows all references from the shard.

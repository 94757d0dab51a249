# A recovery livelocked on expired inventory queries

**Found by** a model that tested recovery on real processes.

**Symptom.** With 32 partitions per shard and a pause of 10 s abroad, `region recover` still waited 60 s after that jurisdiction was healthy.

**Cause.** `InventoryResponder` took one query per 10 ms tick from its queue, also an expired one. Each group repeats its query
every 500 ms, so with more than 50 groups every query expired in the queue.

**Fix.** A repeat replaces the queued query and keeps its position. A tick passes expired and waiting queries until it has answered one.

**Test.** `RegionRecoveryTest.finishesWithManyPartitionsPerShardAfterOutageAbroad`.

# A repeated `region recover` omitted the lost customers of finished partitions

**Found by** a model that checked recorded histories of real processes.

**Symptom.** The command was interrupted and repeated while some partitions waited for another jurisdiction. It exited with 0, and listed 10 of 24 lost customers.

**Cause.** The repetition starts a new incarnation, with plans only for the unfinished partitions. Each shard cleared all its lists of customers when it
joined that incarnation, also `undone_moves`, `unrepeated_erasures`, `customers_with_gaps` and `rolled_back_customers`.

**Fix.** If any shard still has a plan when the command starts, the order says that it continues a recovery, and the shards keep their lists.

| Rejected by reasoning | Why |
|---|---|
| The command collects the lists before its order | A second interruption would lose them. |
| Reconcile the finished partitions again | They would stop serving. |
| Never clear the lists | A later recovery would report old moves as undone. |

**Test.** `InterruptedRecoveryTest`.

**Cost.** The field `ForcedRebuild.continues_recovery`. The lists are in memory, so after a restart of a node only its log has them.

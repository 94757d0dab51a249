# An added node blocked erasures on a full node

**Found by** a model that tested the fixes for full disks.

**Symptom.** One volume was full, and erasures finished. The operator added a node to that region, and the balancer moved three of seven replicas to it.
From then on, erasures in those partitions waited for the full node: 18 of 40 on real processes.

**Cause.** An erasure does not ask a holder that has left the partition, but waits for its release. The release needed a checkpoint, to truncate and
overwrite the log. The unsaved changes of the remaining replicas did not fit, so that checkpoint never ended. A whole drain worked, because it removes all of them.

The first guess, that the node could not store the new map, was wrong. The first script showed nothing: its new node had less than the 1 GiB that the balancer requires.

**Fix.** A shard without capacity releases a replica without a checkpoint. It purges the store, and overwrites the contents of the partition's digest range
inside the log. The record that ends the replica is durable by then, so replay drops those entries. A new replica of the partition opens only afterwards.

Asking the former holder for each erasure was rejected without a trial. It needs a new route between nodes, and leaves the other customers' contents on the disk.

**Tests.** `FullDiskCatalogTest.erasuresFinishAfterAddedNodeHasTakenReplicasOfFullNode` and
`ContentsEraserTest.rangeErasureOverwritesEveryGenerationOfOnlyItsOwnersOnFullDisk`. On real processes, all 80 erasures then finished. No test forces a partition to return during the overwrite.

**Cost.** A full node reads the log's blocks with contents once per released replica. No format or protocol changes.

# The balancer started replicas on a full node

**Found by** a model that extended the simulator, in a run whose erasure on full disks did not finish.

**Cause.** A report had only the free space of the data volume. A shard is also full if its `wal_directory` is, and the simulated host always reported free space.

**Fix.** A node with a full shard reports no usable space.

**Test.** `DrainTest.startsNoReplicaOnNodeWithFullShard` failed without the fix.

**The erasure** of seed 1,000,053 waited for another reason when it was traced: the step of the purge itself did not fit. That seed draws segments of 4 KiB, so the store keeps
2 KiB for tombstones, and the customer's header with twelve moves was larger. The default is 8 MiB. The phase with full disks now runs beside a balancer too, and
enlarges the disks if the header exceeds that reserve.

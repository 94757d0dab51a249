# A receipt omitted a disk that was restored from a copy made during its erasure

**Found by** the simulator: seed 2215 at commit `ed6b728d`.

**Symptom.** A drained node erased its replicas and was released. A disaster restored its disk to an earlier state, and the surviving region still had
the release. After `region recover`, a move was `done` without a statement of that disk.

**Cause.** The copy had the log record that drops the replica, and still the replica's records. The node opened no replica, so the plan did not make
its disk a holder again. In that seed the node had repeated the erasure by itself, but nothing waited for that, so the checker was right.

**Fix.** A partition's plan names the present disk of every unlisted node that may have dropped a replica, and that node must sign a new release. These are
the nodes with a release in a shard of the partition, and all nodes of a region in which the map has a replica that the surviving logs do not know.
The first attempt used only committed releases, and missed those that a restarted survivor had not yet learned to be committed.
Naming every node was rejected by reasoning: each group would keep one signed release per node of the jurisdiction. So was a report of the
unfinished erasures, because a shard forgets them at a restart between its checkpoint and its purge.

That still omitted the target of a replica move that began and was reverted after the surviving copies, which leaves no trace in the map or the logs.
So each shard also keeps the partitions of which it has ever dropped a replica, and the plan names its disk for those. The set is never reduced, and every
checkpoint carries it, so no restart can forget an unfinished erasure. The first two rules stay, for disks of earlier releases and damaged logs.

**Tests.** `RecoveryAfterNodeChangeTest.moveWaitsForReleasedDiskThatWasCopiedDuringErasure`, `moveWaitsForErasingDiskThatNoSurvivingLogNames`
and `moveWaitsForErasingDiskOfRevertedReplicaMove`.

**Cost.** After a recovery, moves and erasures wait for one full purge on each of those nodes. `IncarnationState` and `RecoveryStatus` have the field `dropped_partitions`.

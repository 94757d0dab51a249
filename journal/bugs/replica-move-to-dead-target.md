# A replica move whose target died never ended

**Found by.** A model that tested the documented limits on real processes.

**Symptom.** Two of three groups had promoted the target. It stayed in the map after its removal, and the running source never
voted in them again, so the next region's stop ended service. The simulated operator hid this by adding a third node.

**Cause.** The balancer chose only unlisted nodes, and a group swapped a voter only for a higher replica id.

**Fix.** Without another target, the balancer takes the dead one out of the map. A group swaps a voter that has left for any
listed replica. Replica ids now rise with the map's version, so the dropped id is not reused.

The first attempt gave the source a new replica id, under which it was promoted again. The region had no voter meanwhile, and
a random run lost one other disk in that time, after which the jurisdiction needed a recovery.

The second had a race, which a random run found too. The target returned and erased its replica, just as a leader with the older
map promoted it. A replica that has left now never reports that it is ready, and such a target waits 1.5 s before it asks whether it
may erase (`leaderWithOlderMapDoesNotPromoteTargetOfRevertedMove`).

**Test.** `RecoveryAfterNodeChangeTest.revertsMoveWhoseTargetIsRemoved`. The simulated operator no longer adds the third node.

**Cost.** Replica ids are no longer consecutive.

**A draining source.** The revert needed an active source, so a drain's move to a dead node stayed listed. Any live source now suffices
(`DrainTest.dropsReplicaMoveWhoseTargetIsDead`). The check of reverts in `ModelCluster` had the same rule, and now accepts a draining source.

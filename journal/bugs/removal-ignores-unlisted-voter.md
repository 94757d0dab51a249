# A removal ignored a voter that the map no longer listed

**Found by** a model that tested recovery with changes of nodes on real processes.

**Symptom.** The target of a replica move died as a voter of two groups, and the balancer reverted the move. `node remove --dead`
accepted it although another region's voter was down too, so its intact disk could no longer restore the quorum.

**Cause.** The check covered only the partitions that the map lists on the node.

**Fix.** Each replica reports the nodes of its voters, and the check covers those partitions too.

**Test.** `RecoveryAfterNodeChangeTest.refusesRemovalOfVoterWhoseMoveWasReverted`.

**Cost.** `ReplicaReport` has a new field, usually with three node ids.

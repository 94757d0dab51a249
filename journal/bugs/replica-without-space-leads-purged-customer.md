# A replica without space led a customer whom it could not rewrite

A model that tested the check of a purge's disk space found it.

A purge waited for the space of the customer's home node. A restart of that node committed the purge. The node then took its group back, and the customer's
requests failed, although the two other replicas had finished.

The check ignored unreachable replicas, and a replica whose rewrite waited for space counted as caught up. The check now uses a replica's last report even while
it is down. Space can still disappear after the commit, so such a replica is not caught up, and hands the partition's groups over.

`PurgeSpaceTest` shows it in `restartOfReplicaWithoutSpaceDoesNotCommitThePurge`, `returningReplicaWithoutSpaceLeavesItsCustomerToAnotherLeader` and
`leaderThatLosesItsSpaceAtTheCommitHandsItsCustomerOver`.

Cost: a node that has died without the space delays the commit until its replica is replaced. A node whose rewrite waits for space is not ready.

A restart could still commit the purge for [another reason](replay-overstates-purge-space.md).

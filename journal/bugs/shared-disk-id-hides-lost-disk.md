# A recovery dropped lost disks that shared their id with another node's disk

**Found by** a model that tested the upgrade, on real processes.

**Symptom.** In a cluster that release 0.1.0 had created, 7 of 12 erasures after `region recover` were `done`, with valid receipts,
while a lost and unretired disk held the records.

**Cause.** That release gave id 1 to every first disk. The reconciliation compared disk ids without node ids, so another node's
disk 1 counted as the lost one. The holder set and the collected statements identified a disk by replica id and disk id, but all lost disks
have replica id 0, and all unlisted participants share another. The placeholder for a node's unknown disks was its node id, so
node 1 on disk 1 got none.

**Fix.** A holder is identified by replica, node and disk. The placeholder is id 0 on every node, which no disk has. All other
comparisons of disk ids were already within one node.

**Tests.** `RecoveryAfterNodeChangeTest.moveWaitsForEachLostDiskWithSharedId` and `nodeWhoseDiskIdEqualsItsNodeIdGetsPlaceholder`. In a third
of the simulator's seeds, all first disks now have id 1.

**Cost.** None. No release had the placeholder.

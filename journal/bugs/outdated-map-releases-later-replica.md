# A node with an outdated map released a replica that it was about to build

**Found by** a model that tested the upgrade, by reading. It was reproduced in the simulator only.

**Symptom.** The nodes stop for the upgrade just after a drain has begun. The target is a holder already, but neither it nor the next leader has
stored the new map. The target signs a release of its future replica. A release is final, so the holder set would omit a disk that the map assigns.

**Cause.** An unlisted id below the map's version plus 4 counts as that of a reverted move. Earlier releases issued the next free id, which can be lower.

**Fix.** A node releases an id above all listed ones only after a round with its catalog since its start. Its map then includes everything that an
earlier release has issued. A flag in the map was rejected, because released clients refuse unknown fields.

The other users of `hasLeftMap` are unchanged. By reading, they can only abandon a merge, replace a voter through Raft, or drop a replica that a serving group
confirms is no voter, and the newer map reverses each.

**Test.** `OutdatedMapTest.nodeWithUnconfirmedMapDoesNotReleaseReplicaOfEarlierRelease`.

**Cost.** After a start, the release of a reverted move's target waits for one catalog round.

# The upgrade distrusted a healthy replacement disk

**Found by** a model that tested the upgrade, on real processes.

**Symptom.** Under 0.2.0, a node got a new disk while a peer was drained. The peer got replicas again while that node was down. After the
upgrade it reported the new disk as old, and the two intact regions served nothing.

**Cause.** [An earlier fix](bug-replaced-disk-votes-after-upgrade.md) assumed that any record of the old format may be that of a return to the
recorded disk, so it took every other holder of the node for superseded.

**Fix.** A disk recovers when its node returns to it. A record with a recovery count of 0 therefore supersedes no later holder.

Two wider rules were rejected, because each can trust a stale disk. The recorded disk may be retired: it can have failed after the return. The
local replica may be newer than the other disk: the return can be newer still.

**Test.** `PeerDiskRecordTest.replacementOfDiskThatNeverRecoveredIsNotStale`. The records in that class's other tests now have the
recovery count of a real return.

**Open.** The recorded disk can have recovered for another reason, as does the first disk of an added node. Its record then equals that of a return,
and the replacement recovers once more, which needs the third region. `replacementOfDiskThatRecoveredIsNotStale` is expected to fail.

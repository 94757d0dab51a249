# The upgrade distrusted a healthy replacement disk

**Found by** a model that tested the upgrade, on real processes.

**Symptom.** Under 0.2.0, a node got a new disk while a peer was drained. The peer got replicas again while that node was down. After the
upgrade it reported the new disk as old, and the two intact regions served nothing.

**Cause.** [An earlier fix](replaced-disk-votes-after-upgrade.md) assumed that any record of the old format may be that of a return to the
recorded disk, so it took every other holder of the node for superseded.

**Fix.** A disk recovers when its node returns to it. A record with a recovery count of 0 therefore supersedes no later holder.

Two wider rules were rejected, because each can trust a stale disk. The recorded disk may be retired: it can have failed after the return. The
local replica may be newer than the other disk: the return can be newer still.

**Test.** `PeerDiskRecordTest.replacementOfDiskThatNeverRecoveredIsNotStale`. The records in that class's other tests now have the
recovery count of a real return.

**Second fix.** The recorded disk can have recovered for another reason, as does the first disk of an added node. A heartbeat reply now lists the
node's disks whose retirement the sender has stored. The sender was in use after their destruction, so it is the later disk. The peer's own knowledge of the
retirement proves no such order. The test is `replacementThatKnowsRetirementOfRecordedDiskIsNotStale`, and the cost is one field in the reply.

**Limit.** If the old disk was not retired, the replacement still recovers once more, which needs the third region.
`replacementOfUnretiredDiskThatRecoveredIsStale` asserts this safe verdict, and the upgrade steps say to retire such disks first. The two regions cannot decide this case. Compare two histories:

1. Disk 1 recovers, and meets the peer. The peer is drained. Disk 2 serves, and stops. The peer gets replicas again.
2. The peer is drained. Disk 2 serves, and stops. The peer gets replicas again. Disk 1 returns, recovers, meets the peer, and commits writes with the third region alone.

In both, the peer's record has disk 1 with one recovery, its holder sets list disks 1 and 2, and disk 2 has never met it. The record has no term or time, and each
checkpoint rewrites it. Trusting disk 2 loses writes in the second history. An unverified state would need the third region too.

A second attempt, on paper, looked for evidence outside the two regions:

- The witnesses order a node's disks by their last report. But if the stale disk 2 of the second history started once under 0.2.0 without meeting the peer, they have the order of the first, and writes would be lost.
- The peer could withhold its verdict until the third region confirms the disk. That avoids the recovery, but waits for the same region, and for ever if that is destroyed.

A third attempt, on paper, tried the fix of the [second installation](upgrade-distrusts-second-installation.md), which lets a record of the old format give no verdict.
Here that trusts disk 2 in the second history. The peer's terms and votes do not separate the histories either, since disk 1 need not lead or ask for a vote after its return.

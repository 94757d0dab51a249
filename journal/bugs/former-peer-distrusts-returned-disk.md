# A former peer distrusted the disk to which a node had returned

**Found by** a model that tested the upgrade, on real processes.

**Symptom.** A node used disks A, B and A, and a drained peer was down during the return. When that peer got a replica again, it reported A
as old. With the third region down, two intact regions served nothing.

**Cause.** Since [an earlier fix](replaced-disk-votes.md), the peer remembered A as superseded, and nothing told it that A had recovered after B.

**Fix.** A peer that accepts the untrusted session of a returning disk tells it the last two lineages of the previous disk. The shard stores them
with its own lineage. A peer accepts a disk that names the lineage of its record as ended.

Accepting a higher recovery count than the peer last saw on A was rejected: that recovery can precede B, and a restore repeats counts.

**Tests.** `ReplacedDiskTest.formerPeerAcceptsDiskWhoseReturnItMissed` and `peersDetectSecondReturnOfDisk`.

**Cost.** A field in the lineage and in heartbeats. A peer that has also missed a third disk, or two recoveries of B, still makes A recover once more.

# A receipt omitted the original of one node's copied disk

**Found by** a model that tested the disclosed limits.

**Symptom.** A node was moved to a copy of its data directory, and caught up. An erasure was `done`, and nothing named the original, which still had the value.

**Cause.** A copy has the disk id of its original, and only a recovery added a placeholder for that.

**Fix.** Each shard stores a hash of the paths and devices of its files. If it starts untrusted at another location, it stores a placeholder, which its heartbeats report and the leaders add to
the holder sets of the replicas that the original had. A recovery replaces it by its own.

**Rejected.** A placeholder after every untrusted start. A copy at the original's location has replaced it, and so has a rollback, so each such repair would stop erasures for nothing.

**Failed attempt.** The first fix added placeholders only for the other replicas in the map. A model that tested it showed three omissions: replicas that had left the node during the copy,
groups that the copy led itself, and erasures that were waiting for the node. Leaders now check every live holder, and accept no release and finish no move before that.

**Limit.** A copy with the same path and device number is not recognized, nor one whose original only 0.4.0 has used. A group gets the placeholder only once a node of 0.5.0 leads it.

**Tests.** `CopiedDiskRecoveryTest.erasureWaitsForOriginalOfSingleCopy` and `erasureWaitsForNoOriginalWithoutCopyAtOtherLocation`.

**Cost.** Two optional fields in a shard's lineage. After such a start, moves and erasures wait for `disk retire`.

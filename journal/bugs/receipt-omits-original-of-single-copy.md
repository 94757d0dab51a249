# A receipt omitted the original of one node's copied disk

**Found by** a model that tested the disclosed limits.

**Symptom.** A node was moved to a copy of its data directory, and caught up. An erasure was `done`, and nothing named the original, which still had the value.

**Cause.** A copy has the disk id of its original, and only a recovery added a placeholder for that.

**Fix.** Each shard stores a hash of the paths and devices of its files. If it starts untrusted at another location, it stores a placeholder, which its heartbeats report and the leaders add to
the holder sets of the replicas that the original had. A recovery replaces it by its own.

**Rejected.** A placeholder after every untrusted start. A copy at the original's location has replaced it, and so has a rollback, so each such repair would stop erasures for nothing.

**Limit.** A copy with the same path and device number is not recognized, nor one whose original only 0.4.0 has used. A leader of 0.4.0 adds no placeholder.

**Tests.** `CopiedDiskRecoveryTest.erasureWaitsForOriginalOfSingleCopy` and `erasureWaitsForNoOriginalWithoutCopyAtOtherLocation`.

**Cost.** Two optional fields in a shard's lineage. After such a start, moves and erasures wait for `disk retire`.

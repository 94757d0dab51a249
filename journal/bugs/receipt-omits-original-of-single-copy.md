# A receipt omitted the original of one node's copied disk

**Found by** a model that tested the disclosed limits.

**Symptom.** A node was moved to a copy of its data directory, and caught up. An erasure was `done`, and nothing named the original, which still had the value.

**Cause.** A copy has the disk id of its original, and only a recovery added a placeholder for that.

**Fix.** Each shard stores a hash of the paths and devices of its files. If it starts untrusted at another location, it stores a placeholder, which its heartbeats report and the leaders add to
the holder sets of the replicas that the original had. A recovery replaces it by its own.

**Rejected.** A placeholder after every untrusted start. A copy at the original's location has replaced it, and so has a rollback, so each such repair would stop erasures for nothing.

**Failed attempt.** The first fix added placeholders only for the other replicas in the map. A model that tested it showed three omissions: replicas that had left the node during the copy,
groups that the copy led itself, and erasures that were waiting for the node. Leaders now check every live holder, and accept no release and finish no move before that.

**Another machine.** Two machines often give their data volumes the same path and device number. The hash now includes the birth time of the volume's top directory
(`TrustMarkerTest.copyOnOtherFileSystemWithSameDeviceNumberHasOtherLocation` failed without it). A file system without birth times gives its modification time, which can only add a needless placeholder.

**Limit.** A group gets the placeholder only once a node of 0.5.0 leads it. Three copies remain unrecognized. Each gives the node and its peers the same files and messages as a harmless start in
`erasureWaitsForNoOriginalWithoutCopyAtOtherLocation`, because whether an original survives is a fact about a disk that no node sees:

| Copy | Harmless start with the same inputs |
|---|---|
| Untrusted, at the same location | A restore in place |
| Trusted, at another location | A renamed directory, or a renumbered device |
| Untrusted, without a stored location | A restore in place at the upgrade from 0.4.0 |

So no rule can separate them. The only alternative stops all erasures after each of those starts, until an operator attests a disk that does not exist.

**Tests.** `CopiedDiskRecoveryTest.erasureWaitsForOriginalOfSingleCopy` and `erasureWaitsForNoOriginalWithoutCopyAtOtherLocation`.

**Cost.** Two optional fields in a shard's lineage. After such a start, moves and erasures wait for `disk retire`.

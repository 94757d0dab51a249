# An unverified disk of 0.1.0 served an older store

**Found by** a model that tested [the earlier fix](legacy-restore-over-same-files.md), on real processes.

**Symptom.** A backup of a running 0.1.0 node read the store before a checkpoint and the log after it, and was restored over the same files.
After the upgrade, 12 of 12 reads returned an overwritten value.

**Cause.** The unanimous election verifies only the log.

**Fix.** The node [refuses the upgrade](replaced-store-trusted-at-upgrade.md) of an unverified directory whose store's manifest a tool has changed, until the
operator says whether it was restored. A merge from the leader was rejected: after a `chown` of all nodes, the restored one can be that leader.

**Tests.** `TrustMarkerTest.olderStoreOfUnverifiedDirectoryIsRefused` and `confirmedChangeOfMetadataBesideLegacyMarkerIsOnlyUnverified`.

**Cost.** After a `chown` or `chmod` of a stopped 0.1.0 node, the upgrade needs one more command.

# An erasure on a full XFS volume could not use the spare segment

**Found by** a model that tested hosts and deployments.

**Symptom.** An erasure that took 3 s on full ext4 volumes was still `erasing` after 45 s on XFS.

**Cause.** The store reserves a spare again when it starts to use it. A full XFS volume refuses that, although the
blocks are allocated.

**Fix.** `FileDisk.reserveFile` reserves only a file that is too short.

**Test.** `RestrictedHostTest.usesAReservedFileWhenTheVolumeRefusesFallocate`.

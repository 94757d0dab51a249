# `chmod` made all disks distrusted

**Found by** models that tested the hosts and the operator's tools, on real processes.

**Symptom.** After `chmod -R` and a restart on ext4 with inodes of 128 bytes, the jurisdiction needed `region recover`. So it did
after a `chmod` of only the files during the upgrade from 0.1.0.

**Cause.** Without a birth time, the trust marker used the change time. The test of the 0.1.0 marker required a new change time on
every directory too, and no write afterwards.

**Fix.** Without a birth time the marker names the inode generation, and a start rewrites a valid marker of 0.2.0 that way. The
test of the 0.1.0 marker compares only files, and accepts a change after which the node went on writing. Refusing such volumes
was rejected: nodes already run on them.

**Limit.** On such a volume, a `chmod` before the first start of 0.3.0 still invalidates the old marker.

**Tests.** `TrustMarkerTest.markerWithoutBirthTimeTellsChangeOfMetadataFromCopy` and `changeOfMetadataBeforeUpgradeKeepsTrust`.

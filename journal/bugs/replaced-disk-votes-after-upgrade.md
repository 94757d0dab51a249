# A replaced disk voted at the first start after the upgrade

**Found by** a model that tested the fixes of disk trust, on real processes.

**Symptom.** A node had used disks 1, 2 and 1 under 0.2.0, and started 0.3.0 on disk 2. Acknowledged writes were lost.

**Cause.** A peer's record of 0.2.0 lists no superseded disks.

**Fix.** Replay takes them from the sequence of old records. After a truncation the holder sets have them, so for an old record every
holder beside the known disk counts as superseded.

**Test.** `PeerDiskRecordTest`.

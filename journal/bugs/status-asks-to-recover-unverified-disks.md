# `status` asked for a recovery of unverified disks

**Found by** a model that read the [fix for restored files of 0.1.0](legacy-restore-over-same-files.md), and reproduced in the simulator.

**Symptom.** After a `chmod` and the upgrade, two regions waited for the third. `status` said that they needed `region recover`, although its start sufficed.

**Cause.** `PartitionSurvey` counted unverified replicas as distrusted.

**Fix.** A group's status says whether it is unverified. No recovery is needed while every voter is trusted, unverified or silent.

**Test.** `UnverifiedDiskTest.stoppedRegionMakesRecoveryNecessaryOnlyBesideDistrustedDisk`.

**Cost.** One field in a group's status.

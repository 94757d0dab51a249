# `cp -a` over a directory of 0.1.0 was trusted at the upgrade

**Found by** a model that tested the core, on real processes. [Disk identity](../disk-identity.md) had named the case.

**Symptom.** A backup from the last run of 0.1.0 is copied over the same files, and the node is upgraded. Beside a lagging peer it
votes, and an acknowledged write is lost.

**Cause.** That restore keeps every inode and birth time, sets the modification times back, and advances every change time. That is
exactly the state after `chown -R` of a node that stopped at the time of the backup.

**Failed attempts.** No test of the metadata can tell the two apart, and distrusting both takes a jurisdiction down after a `chown`.
Waiting for both peers does not help, because peers of 0.1.0 stored a position only at checkpoints.

**Fix.** Such a directory is *unverified*, which each group stores as `TRUST_UNVERIFIED`. The replica's vote counts only in an election
in which every voter is trusted or unverified, and all agree. The two disks that were not restored are then a quorum, so the winner
has every committed entry and a new term. The replica is trusted once it leads, or has a leader's whole log. No leader from before the
restore can run, because the upgrade changes the connections' version.

A restore that skips unchanged files, as rsync does, left the marker valid too. A file that changed after the node's last write now also makes
the directory unverified. The first start renames the marker to keep that result, because its own writes replace the evidence.

**Tests.** `UnverifiedDiskTest`, the Raft script `unverified_replicas.txt`, and
`TrustMarkerTest.restoreOverSameFilesBeforeUpgradeIsUnverified`. The last replaces a test that expected distrust from the metadata alone.

**Cost.** A value in log format 5, and a field in vote replies. After a `chown` of the files of 0.1.0, the first election needs all three
regions, or two unchanged ones. If a disk is lost at the same time, it needs `region recover`. Unchanged directories are not affected.

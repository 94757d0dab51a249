# Open: `cp -a` over a directory of 0.1.0 is trusted at the upgrade

**Found by** a model that tested the core, on real processes. [Disk identity](disk-identity.md) had named the case.

**Symptom.** A backup from the last run of 0.1.0 is copied over the same files, and the node is upgraded. Beside a lagging peer it
votes, and an acknowledged write is lost.

**Cause.** That restore keeps every inode and birth time, sets the modification times back, and advances every change time. That is
exactly the state after `chown -R` of a node that stopped at the time of the backup.

**Why it is open.** No test of the metadata can tell the two apart, and distrusting both takes a jurisdiction down after a `chown`.
Waiting for both peers does not help, because peers of 0.1.0 stored a position only at checkpoints. A first election by the votes
of all three would, but it needs a new state of trust in Raft for this one upgrade, and was not built.

**Test.** `TrustMarkerTest.restoreOverSameFilesBeforeUpgradeIsUntrusted`, which is expected to fail.

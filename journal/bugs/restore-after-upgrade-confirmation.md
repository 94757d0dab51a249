# The confirmation of an upgrade also covered a later restore

**Found by** a model that tested upgrades, on real processes.

**Symptom.** After `chmod -R`, a node refused the upgrade from 0.2.0, and the operator ran `touch upgrade-confirmed`. An older store was then copied over
the same files with `cp`. The node trusted it, and 12 of 12 quorum reads were wrong. `cp -p` and another `chmod -R` passed the check too if the copy
created no file, although that run gave no wrong read.

**Cause.** The [confirmation](replaced-store-trusted-at-upgrade.md) must outlast a `chown -R` before each start, so it waived the check of change
times. Nothing tied it to the store that the operator had confirmed.

**Fix.** A refusal records a hash of the names, sizes and modification times of all store files, in the name of an empty file (`OperatorConfirmation`).
The confirmation counts only while the stores have that hash. A refusal with another hash deletes it. No file of a shard is written.

Rejected on paper:

- Ignoring the confirmation if a store file has a later modification time misses `cp -p` before or after a `chmod -R`.
- Comparing change times would refuse every start of a container that runs `chown -R`.
- Accepting a confirmation from before the first refusal leaves the bug, because the node has not seen the confirmed store.

**Tests.** In `TrustMarkerTest`: `restoreAfterConfirmationIsRefused`, of whose 8 cases 7 failed before, and `confirmationBeforeFirstRefusalHidesNoRestore`.
On real processes both restores are now refused, and 0 of 12 reads are wrong after `--restored`. With only a second `chmod -R`, the node starts.

**Cost.** A `touch` before the first refusal must be repeated after it. The refusal needs space for an empty file.

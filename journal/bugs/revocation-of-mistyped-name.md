# The revocation of a mistyped name succeeded

**Found by** a model that read the manual for unsafe defaults.

**Symptom.** Without `users.txt`, `cert revoke` of a mistyped name printed a warning and exited with 0. The leaked key stayed valid.

**Cause.** Nodes do not know which certificates exist, and the command skipped its check when it had no list.

**Fix.** Without a list, the command needs `--unlisted`, as it does for a name that the list lacks.

**Tests.** `HostIT.revocationWithoutListOfUsersNeedsUnlisted`.

**Cost.** Scripts that revoke without `--dir`, or with a directory from before 0.2.0, need the option.

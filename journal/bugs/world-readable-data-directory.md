# A separate data directory was world-readable

**Found by** a model that tested access control and certificates.

**Symptom.** After a first start by hand under umask 022, every local user could read values in the log's segments.

**Cause.** Only the directory of `node.json` got mode 700.

**Fix.** Each start gives the data directory mode 700 if other users can access it. No trust marker depends on that
directory's change time. A node that does not own the directory cannot change it, and logs that.

**Test.** `DirectoryPermissionsTest`.

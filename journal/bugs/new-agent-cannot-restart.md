# An agent that stopped before its first checkpoint never started again

**Found by** a test of another bug, which killed a new agent within seconds. No release has it.

**Cause.** The check of [an incomplete repository](agent-starts-without-its-files.md) requires a manifest in every store once the first start is recorded. A store wrote its
first manifest only with its first segment.

**Fix.** The agent writes an empty manifest before it opens a new store. Nodes have no such check.

**Cost.** A new agent refuses to start on a full volume.

**Test.** `BackupStartIT.restartsBeforeItsFirstCheckpoint`.

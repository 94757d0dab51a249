# One flipped bit in an agent's map discarded history

**Found by** a model that tested the agent under damage.

**Symptom.** With `retention_seconds` flipped from 90 to 10, the agent was `up`, and dropped times that `backup list` still promised.

**Cause.** Its `cluster.json` has no checksum, and a map of the same version never replaces it.

**Fix.** The agent follows the feed only once a node has sent its map. With another retention there, it stores that map and exits. A checksum was rejected, because
operators replace that file, and 0.4.0 must read it.

**Cost.** An agent that starts before the nodes begins up to a second after them. Other fields of that file are still unchecked.

**Test.** `BackupStartIT.replacesADamagedRetentionBeforeItDropsHistory`.

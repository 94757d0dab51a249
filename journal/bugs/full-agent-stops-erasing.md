# A full agent stops erasing

**Found by** a model that tested the operator's tools.

**Symptom.** Another file had filled the agent's volume. After 13 minutes of erasures, every further one stayed `erasing`.

**Cause.** The commits of the purges used up the only spare segment. The limits of `CleaningPolicy` allow more dead bytes than that, whatever the free space.

**Fix.** An agent's store keeps a second spare segment. On a full volume, it cleans every segment of which an eighth is dead. Tombstones are live data, so enough of them still fill the spares. The stores of the nodes are unchanged,
and were not examined for this.

**Cost.** 16 MiB per shard of an agent.

**Test.** `BackupRetentionTest.keepsErasingOnFullVolume` fails without the fix.

# A full agent never drops expired history

**Found by** a model that tested the operator's tools.

**Symptom.** A burst of overwrites filled the volume. Seven retentions later the agent was still `stalled`, with 144 MiB for 1 MiB of records.

**Cause.** The earliest time advanced only with the restore point, and the cleaner ran only with free space. The store's merge needed room for its whole input, and its cleaning ignored the free space.

**Fix.** A full agent advances the earliest time by its own clock, up to its restore point, and cleans. Its store runs a merge that drops more than it writes in the reserve, and cleans every segment of which an
eighth is dead.

**Limits.** On a full volume, a fast clock of the agent alone can shorten the history. An agent stays full if its restore point and one window of the feed do not fit, or the merged records of a customer exceed the reserve.

**Test.** `BackupRetentionTest.dropsExpiredHistoryOnFullVolume` fails without the fix.

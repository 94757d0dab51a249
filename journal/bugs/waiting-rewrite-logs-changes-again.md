# A replica whose rewrite waits for space logs later changes at every checkpoint

**Found by** a model that tested the check of a purge's disk space.

**Symptom.** In the simulator, a replica held 100 changes behind a purge. During four erasures of other customers it logged 236 records more than without those changes.

**Cause.** The changes cannot be applied before the rewrite, and a checkpoint copies all unapplied entries so that it can truncate the log. Only the limit on held changes bounds the copy.

**Open.** No fix was tried. Replacing them by a marker at once would force a copy of the customer, which reserves no space.

**Test.** `PurgeSpaceTest.replicaThatWaitsForSpaceLogsLaterChangesOnce` is expected to fail.

# A leader with slow checkpoints refuses writes and keeps its groups

**Found by** a model that tested real processes with one slow disk.

**Symptom.** Writes of that home failed as `overloaded`, although two regions were healthy.

**Cause.** `WriteExecutor.checkAdmission` refuses writes while `ShardHealth.isBacklogged`. `isHealthy` ignores that, so no transfer starts.

**Open.** No fix was tried. A transfer must not make general overload worse, which needs measurements.

**Test.** `StoreBacklogTest`, which is expected to fail.

# The estimate of a checkpoint's progress stopped a node

**Found by** the simulator, in one of 221 seeds, which a model ran after changes to the clocks.

**Symptom.** A node that had been added stopped with `IllegalArgumentException: 2.0 > 1.0`.

**Cause.** A checkpoint can write more customers than it has counted, as when some enter a range that was removed. `CheckpointJob.getProgress`
passed that fraction to `Math.clamp` as the lower bound, which then exceeded the upper one.

**Fix.** The result is the lower of 1 and the higher fraction.

**Test.** `CheckpointProgressTest`.

# A start's wait for peers and witnesses began before its ports listened

**Found by** a model that tested the fixes of disk trust, on real processes.

**Symptom.** Under CPU shortage, 1.6 s of the 2.5 s passed before any node could answer. No loss was shown on real processes.

**Cause.** The timeout counted from the session's start.

**Fix.** It starts again when the node opens its ports.

**Test.** `RollbackDetectionTest.startWaitsForLateAnswer`.

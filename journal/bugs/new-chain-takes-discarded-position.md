# After a recovery, a new snapshot answers for times of the discarded history

**Found by** a model, when a planted bug of `BackupTest` went unnoticed.

**Symptom.** The lost history had fast clocks. Until the agent's first checkpoint after the recovery, a read at the old restore point returned the recovered state as exact, instead of the lost one.

**Cause.** A chain without an end was extended to the durable position, even if that was still of an earlier incarnation.

**Fix.** Such a chain ends at its own time.

**Test.** `BackupTest.findsPlantedBug` misses `RESTORE_POINT_OF_DISCARDED_HISTORY` without the fix, because its script accepts that wrong state.

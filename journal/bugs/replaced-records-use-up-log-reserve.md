# On full disks, replaced records made a small resolve exhaust the log

**Found by** a model that tested the core, as a lead in the code. Reproduced in the simulator only.

**Symptom.** A customer was purged while the backup agent was down. A small part overwrote a record of 300 KB, and the disks filled before its resolve. Afterwards no log had space for an erasure.

**Cause.** The leader adds the replaced records for the backup after it has admitted the change for its own size. They can have 8 MiB. Deletions of expired records take the same path.

**Fix.** `OwnedCustomer.propose` adds more than 2 KiB of them only while the group admits writes.

**Cost.** The backup then lacks that customer's states from before the change, and refuses those times, as it does above 8 MiB. The README's known issues say so.

**Test.** `FullDiskCleanupTest.releasesLockOfSmallPartThatReplacesLargeRecord` failed without the fix. `backupHasLargeRecordThatSmallPartHasReplaced` shows the cost, and is expected to fail.

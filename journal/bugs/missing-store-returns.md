# Missing store files returned after a restart, and were trusted

**Found by** a model that tested the fixes of disk trust, on real processes.

**Symptom.** A node started without its store, restarted, and recovered. When the old files were put back, quorum reads were stale.

**Cause.** The [jump of the commit number](store-behind-log.md) was kept only in memory.

**Fix.** The log keeps the highest number that it has ever named, and each start passes it to the store.

**Test.** `StoreBehindLogTest.missingStoreFilesAreDistrustedWhenTheyReturn`.

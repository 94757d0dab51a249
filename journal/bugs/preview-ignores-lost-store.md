# The recovery's preview gave the log's time for a store that was lost

**Found by** a model that checked the fixes for lost stores on real processes.

**Symptom.** Two regions lost their disks, and the third one's store was missing or older than its log. The preview gave the time of the failure
as `newest_write_at`, but writes from 31 s earlier were lost (2 of 2 runs). The result also listed the catalog as a rolled-back customer.

**Cause.** The time is in the log, and stayed there when the store was found damaged. The lists of customers did not omit the catalog's digest.

**Fix.** A start with a damaged store clears the time, so the preview says that it is unknown. The next entry after the repair sets it again.
The lists omit the catalog.

**Tests.** `StoreBehindLogTest.survivorWithOlderStoreStatesNoTimeOfNewestWrite` and `MarkedCustomersTest`.

**Cost.** One log record at such a start.

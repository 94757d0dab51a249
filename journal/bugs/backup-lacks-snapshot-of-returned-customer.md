# A backup lacks the snapshot of a customer who has returned

**Found by** the simulator: a seed that combines all features failed `BACKUP` with "has no records", 2 s after a return.

**Symptom.** The restore point passed the return, and the agent had no records of the customer until its next write or the agent's next start. The move stayed `erasing` meanwhile, so the source's backup
still had the customer.

**Cause.** The request for the statement of the earlier departure erased the whole history, including the first pages of the new snapshot. The agent reset its position in that
snapshot, but a page in flight set it again. The remaining pages were ignored, and nothing asked for another snapshot. A damaged history that such a request erased had the same result.

**Fix.** After each request for a statement, the agent queues the repair of a served customer who has no snapshot. The restore point waits for it.

**Cost.** The snapshot can be sent twice. If the customer wrote meanwhile, its history starts at the second one.

**Test.** `DepartedHistoryTest.repeatsSnapshotOfReturnWhoseFirstPageIsErasedWithEarlierStay` read 0 of 25 records without the fix.

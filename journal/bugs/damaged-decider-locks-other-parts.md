# A damaged decider kept the other customers locked

**Found by** a model that tested transactions.

**Symptom.** A transaction had committed, and its client died before the resolves. Its last customer was then damaged on every replica. The other customers stayed locked.

**Cause.** An inquiry needed all records of a decider with an open decision to be intact.

**Fix.** Once no replica can repair the decider, an inquiry looks up the one record with `RecordStore.salvageRecord`. A record that passes its checksum proves the commit.
Its absence aborts the transaction only if the lookup has met no damage and the replica lacks no change.

**Limit.** If the decision itself is unreadable, nothing tells a commit from an abort, and either guess could halve a transfer. The other replicas' damaged copies are not asked.

**Tests.** `DamagedDeciderTest` and `SegmentStoreSalvageTest.lookupFindsRecordOrReportsItsLoss`.

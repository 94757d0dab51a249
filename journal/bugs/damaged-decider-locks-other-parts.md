# A damaged decider kept the other customers locked

**Found by** a model that tested transactions.

**Symptom.** A transaction had committed, and its client died before the resolves. Its last customer was then damaged on every replica. The other customers stayed locked.

**Cause.** An inquiry needed all records of a decider with an open decision to be intact.

**Fix.** Once no replica can repair the decider, an inquiry looks up the one record with `RecordStore.salvageRecord`. A record that passes its checksum proves the commit.
Its absence aborts the transaction only if the lookup has met no damage and the replica lacks no change.

If the decision itself is unreadable, nothing tells a commit from an abort. The other customers then only timed out, and the decider's restore aborted their parts without a trace, which could halve a transfer.
Now the node whose inquiry gets `records_damaged` quarantines its customer as `partial_transaction`. The intent stays, so a repair can still commit it, and the mark outlasts its abort.

**Cost.** After such a repair, the operator must release those customers. The step `report_unreadable_decision` is new; a node of 0.4.0 refuses it, and keeps the old behavior.

**Limit.** The other replicas' damaged copies are not asked. A customer whose first inquiry follows the decider's restore is [a separate case](restore-drops-open-decisions.md).

**Tests.** `DamagedDeciderTest` and `SegmentStoreSalvageTest.lookupFindsRecordOrReportsItsLoss`.

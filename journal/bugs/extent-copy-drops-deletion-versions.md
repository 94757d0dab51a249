# A copy of extents dropped the versions of unsaved deletions

**Found by** a model that read the code of replication. Nobody has seen it on real processes.

**Symptom.** A replica that had copied a customer's extents omitted such a deletion from the deltas that it sent later. That matters only for
a system record whose version is above its header's, such as the intent of a part that only reads, which a delta might have revived.

**Cause.** `ChangeBuffer.visitChanges` gave version 0 to each deletion in the memtable.

**Fix.** It passes the stored version, as it already did for unsorted changes, so the format is unchanged. Deletions that release 0.4.0 has copied keep version 0 until a merge of runs drops them.

**Test.** `ExtentCopyTest.deltaFromCopyHasUnsavedDeletionOfSource`. It shows the omission, not a revived record.

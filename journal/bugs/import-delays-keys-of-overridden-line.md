# An import stored the keys of an overridden line after later records

**Found by** a model that followed a tester's lead about more than 128 consecutive lines with idempotency keys. Their batches were already written in order.

**Symptom.** If a line in a later batch had the same record key as the first line, the records in between were stored before the first line's idempotency keys.

**Cause.** The keys of an overridden line were added only to the batch of the overriding line.

**Fix.** They are also added to the batch at the line's own position.

**Test.** `ImporterTest.writesRecordsOnlyAfterKeysOfFirstLineIfAllLinesHaveKeys`.

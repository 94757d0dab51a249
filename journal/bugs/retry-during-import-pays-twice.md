# A retry during an import paid twice

**Found by** a model that tested the export of idempotency keys.

**Symptom.** While a customer with 40,000 records was imported, the retry of an exported payment took effect again.

**Cause.** The keys were in the customer's last line, and its batches were written concurrently.

**Fix.** An export puts the keys in or before the line of the first record. Lines with keys are an import target of their own, so the customer's later lines wait for them.

**Cost.** An export visits a customer's records twice, so `backup export` now buffers them, in an encrypted temporary file above 16 MiB. An import takes one more sequential batch for a customer with keys. Neither was timed.

**Tests.** `ImporterTest.writesRecordsOnlyAfterIdempotencyKeysOfEarlierLine`, `ImportExportIT.exportsImportedIdempotencyKeysBeforeRecords`.

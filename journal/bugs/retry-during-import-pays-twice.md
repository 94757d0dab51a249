# A retry during an import paid twice

**Found by** a model that tested the export of idempotency keys.

**Symptom.** While a customer with 40,000 records was imported, the retry of an exported payment took effect again.

**Cause.** The keys were in the customer's last line, and its batches were written concurrently.

**Fix.** An export puts the keys in or before the line of the first record. Lines with keys are an import target of their own, so the customer's later lines wait for them.

**Cost.** An export visits a customer's records twice, so `backup export` now buffers them, in an encrypted temporary file above 16 MiB. An import takes one more sequential batch for a customer with keys. Neither was timed.

**Tests.** `ImporterTest.writesRecordsOnlyAfterIdempotencyKeysOfEarlierLine`, `ImportExportIT.exportsImportedIdempotencyKeysBeforeRecords`.

**Still open.** A model that tested this fix repeated a transfer every 50 ms during an import. The payer is served from its creation on, before its keys are stored, and the payee was paid twice in 3 of 4 imports
with 5,000 keys, and in 1 of 4 with one. A fix must refuse a customer that an import creates until its last key is stored; none was tried. `ImportExportIT.retryBeforeImportOfItsKeyHasNoEffect` shows it.

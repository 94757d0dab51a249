# A retry during an import paid twice

**Found by** a model that tested the export of idempotency keys.

**Symptom.** While a customer with 40,000 records was imported, the retry of an exported payment took effect again.

**Cause.** The keys were in the customer's last line, and its batches were written concurrently.

**Fix.** An export puts the keys in or before the line of the first record. Lines with keys are an import target of their own, so the customer's later lines wait for them.

**Cost.** An export visits a customer's records twice, so `backup export` now buffers them, in an encrypted temporary file above 16 MiB. An import takes one more sequential batch for a customer with keys. Neither was timed.

**Tests.** `ImporterTest.writesRecordsOnlyAfterIdempotencyKeysOfEarlierLine`, `ImportExportIT.exportsImportedIdempotencyKeysBeforeRecords`.

## A retry before the keys were stored

**Found by** a model that tested this fix, and repeated a transfer every 50 ms during an import.

**Symptom.** The payee was paid twice in 3 of 4 imports with 5,000 keys, and in 1 of 4 with one.

**Cause.** The payer was served from its creation on, before its keys were stored.

**Fix.** From level 2 on, a creation with `awaits_imported_keys` stores the system record `PENDING_KEYS`. While it is set, a keyed transaction without a stored result is `unavailable`, whichever part
the customer has. An `ImportKeys` request [after the last record](import-overwrites-admitted-retry.md) clears it. An export marks each earlier line with `more_keys`, and a customer's batches with keys are written in order.

- Only a creation sets the record. So a delayed request of an interrupted run cannot set it again, and the repeated run clears it.
- It is a record, so it moves with a customer whose home is abroad. It expires when the missing keys would have expired.
- A quarantine was rejected: role `app` cannot end one, and it refuses that move.

**Cost.** One more record lookup per keyed transaction and per later part of one, not timed. A file with keys in every line is written with one batch per customer at a time.

**Limit.** Backups and exports omit the record, so their copy of a customer whose import is unfinished does not refuse keys.

**Tests.** `ImportExportIT.retryBeforeImportOfItsKeyHasNoEffect`, `TransactionKeyTest.refusesKeyedTransfersOfCreatedCustomerUntilLastImportedKey` and `ImporterTest.declaresKeysCompleteOnlyAfterAllOtherBatchesWithKeys`.

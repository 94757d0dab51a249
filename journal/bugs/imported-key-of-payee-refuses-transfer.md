# A payee's imported key refused a payer's new transfer

**Found by** a model that tested the export of idempotency keys.

**Symptom.** The payee had used a key for a put, and was exported and imported. A payer's new transfer with that key got `idempotency_mismatch`.

**Cause.** Nothing said which keys were those of transactions across customers, so each could be that of the same parts in another order.

**Fix.** The result of a keyed write of one customer has `is_single_customer`. An export lists such keys as `single_customer_keys`, an import stores the flag again, and later parts ignore them.

**Cost.** Three bytes per such result, and one more request for an import that has both kinds of key.

**Limit.** The refusal, which names its cause, stays where the state cannot decide: for the key of a transaction across customers, for one that 0.4.0 has stored, and for one that `customer restore` knows only from its file.

**Test.** `ImportExportIT.importedKeyRefusesOtherFirstCustomerOnlyAfterTransactionAcrossCustomers`.

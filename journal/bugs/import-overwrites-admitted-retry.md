# An import overwrote a retry that it had admitted

**Found by** a model that tested the [refusal of retries during an import](retry-during-import-pays-twice.md).

**Symptom.** A keyed credit that had never run was retried every 50 ms during the import that created its customer. It was acknowledged on the empty customer, and then overwritten (24 of 24). A debit was declined, and its key kept that result.

**Cause.** The request with the last idempotency key cleared `PENDING_KEYS`, and the keys precede the records.

**Fix.** A request of its own clears it after the customer's writes, once the next window of the input has no line of the customer. It is omitted after an outage, and if the last batch with keys was rejected.
A run that resumes from a checkpoint sends it for every customer of its first window, since the earlier run may have stored their keys.

**Cost.** One more request per customer with keys, not timed.

**Limits.** A customer without keys in the file is served from its creation on, and writes without a key are never refused. In a file that no export has written, a customer's lines after a gap of a whole window follow the end of the refusal.

**Tests.** `ImportExportIT.retryDuringImportTakesEffectAfterLastRecord`; in `ImporterTest`, `finishesCustomerOnlyAfterItsLastRecord`, `resumedRunFinishesCustomerWhoseKeysPrecedeCheckpoint` and `doesNotFinishCustomerAfterOutage`.

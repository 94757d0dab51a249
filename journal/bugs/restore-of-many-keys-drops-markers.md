# A restore of more than 8 MiB of keys dropped the markers

**Found by** a model that tested the [restore of many keys](restore-drops-keys-behind-large-results.md).

**Symptom.** `customer restore` reported that all idempotency keys were kept. The repeat of a dropped debit whose first part only read then reported success, and that of a kept payment from an erased payer got `customer_not_found`.

**Cause.** `SalvagedResults` skipped the markers that did not fit without reporting it, and `ListedResults` did not list markers.

**Fix.** A skipped, unexpired marker counts as a dropped result, so the restore needs a listing or consent. The listing has the markers unchanged. They are stored with their original versions, which decide whether a restore has undone their parts.
Such a part also rewrites the id record at version 0, so that no delta spans it.

**Cost.** Markers count towards the 8 MiB above which `restoreCustomer` of the Java client needs consent, and the command needs one request per 500 of them.

**Tests.** `CustomerRestoreIT.keepsIdempotencyKeysThatExceedFirstPart` and `SalvagedResultsTest`.

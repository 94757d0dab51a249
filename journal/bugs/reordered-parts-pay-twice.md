# A transaction that is repeated with its parts in another order pays twice

**Found by** a model that tested suspected gaps of the promises.

**Symptom.** A keyed transfer was repeated with the same key and its two parts swapped. It took effect again.

**Cause.** Only the first part's customer knew the key.

**Fix.** Every part stores a marker under a keyed hash of the key and the sorted parts, which says whether it was the first. A part that finds the opposite
fails as `idempotency_mismatch`. A declined transaction stores the marker at its first part. Markers have the format of stored results, so 0.4.0 moves, purges and backs them up.

Looking for the key at the other parts without storing anything was rejected: the new first part could fail its condition because of the first execution, and report
a made payment as declined. It would also send the first customer's key to other customers' nodes.

**Cost.** One more expiring record per part of a keyed transaction, also in the backup. It was not timed. Transactions from before the upgrade, and those of a Java client of 0.4.0, have no markers.

**Tests.** `TransactionKeyTest.refusesRepeatWithAnotherFirstPart`, `refusesReorderedRepeatOfDeclinedPayment` and `commitsOneOfTwoConcurrentOrders`.

# `customer restore` trusts the versions of its file too far

**Found by** a model that tested the [fix of dropped payments' keys](customer-restore-replays-dropped-payment.md).

| Symptom | Cause | Fix | Test in `DamageRepairTest` |
|---|---|---|---|
| The retry of a payment that the operator had entered into the file got `write_undone`. | An unchanged record was taken for proof that the file lacked the write. | Each later key gets `outcome_unknown`. | `restoreRefusesKeysOfWritesAfterItsExport` |
| After a rollback, 0.4.0 answered `write_undone` for a kept payment. | It took the file's version for exact. | That version has a field of its own, and the old field undoes nothing. | `restoreFromExportUndoesNoVersionForPreviousRelease` |
| With another cluster's export, the retry of a dropped payment replayed success. | The file's versions exceeded the payment's. | A version that the customer has never had counts as unknown. | `restoreDistrustsExportVersionThatTheCustomerNeverHad` |
| The same, once the customer's own version had passed the foreign file's. | Nothing in an export named its cluster. | An export with idempotency keys has the customer's digest, which depends on the id and the cluster secret. Without that digest, the file's version counts as unknown. | `restoreDistrustsLowVersionOfExportFromAnotherCluster` |

**Cost.** No retry after `customer restore` gets `write_undone`; the caller must check the records. After a restore from a file of 0.4.0, every retry gets `outcome_unknown`.

**Limit.** A cluster that was seeded from a backup has the same digests. Its recovery raises all versions, so only the third fix separates it from the original.

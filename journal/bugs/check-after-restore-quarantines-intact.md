# After a restore, `transaction check` quarantines intact customers

**Found by** a model that tested the operator's tools.

**Symptom.** Every complete transfer to a restored shop was reported as partial, and all its buyers were quarantined.

**Cause.** A restore removes the links, and the search took a missing link for a lost part.

**Fix.** The restore stores its time as the link horizon, up to which a missing link proves nothing. A restore by 0.4.0 has left no time, so it cannot be healed.

**Tests.** `PartialTransactionTest.searchAfterRestoreQuarantinesNoIntactCustomer`.

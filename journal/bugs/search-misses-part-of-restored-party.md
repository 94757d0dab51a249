# The search missed a lost part whose counterpart was restored or erased

**Found by** a model that tested the search for partial transactions.

**Symptom.** A recovery lost a debit, and kept the payee's credit and its later `customer restore` or erasure. The payer was served without the debit.

**Cause.** Both remove all records, and so the only link.

**Fix.** A restore keeps the newest readable links since the last recovery, up to 64 KiB (`SalvagedLinks`). It drops the earlier ones, since it is often the answer to the search that has reported them.

**Test.** `SearchCoverageTest.findsLostPartWhoseCounterpartWasRestored`.

**Cost.** A second scan of at most 8 MiB in the first part of such a restore.

**Open.** Links that are unreadable or beyond those limits, and an erased party (`findsLostPartWhoseCounterpartWasErased`), who is listed by name. After the erasure, no disk of the recovery has a trace of the
transaction, so no search can find the payer. The erasure would have to keep the links, which are unbounded records of an erased customer that nothing would expire. That was not built.

A restore by release 0.4.0 leaves neither links nor a horizon, and so looks exactly like a lost part. Its counterparts are quarantined needlessly, and can be released (`reportsNoCompleteTransactionAfterRestoreByPreviousRelease`).

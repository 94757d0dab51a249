# The transfer example closed a clearing customer

**Found by** a model that read the example.

**Symptom.** `--close eu:clearing-0` was not refused at balance 0. The erasure would delete the outcomes that make credits idempotent.

**Cause.** Only transfers checked for a clearing customer.

**Fix.** `closeAccount` refuses one.

**Test.** `TransferIT.refusesToCloseClearingCustomer`.

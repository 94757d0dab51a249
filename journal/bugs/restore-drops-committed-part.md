# The restore of a damaged participant drops its committed part

**Found by** a model that tested the known issues of 0.4.0.

**Symptom.** The payer was served without its debit, and the payee with the credit.

**Cause.** The restore removed the intent's record, and the resolve of the commit then acted like an abort.

**Fix.** Such a resolve first quarantines the customer as `partial_transaction`. A later part of the same restore, or its repeat, keeps that reason.

**Tests.** `PartialTransactionTest.marksRestoredCustomerWhoLacksCommittedPart`.

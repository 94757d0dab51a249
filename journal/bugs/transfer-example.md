# The transfer example misreported and abandoned transfers

**Found by** models that tested the clients.

**Symptom.** It exited with 1, which means declined, after it had debited the payer. An erased payee blocked all later transfers of its payer. A transfer between two residents of us failed while eu, the issuer of one id, was down.

**Cause.** An uncaught `IllegalStateException` gave the JVM's exit code 1. `recoverOutbox` stopped at its first failure. `CustomerRouter` left the issuer only on a hint.

**Fix.** Every failure exits with 2. `recoverOutbox` completes all other transfers before it reports the failure, and `Main` goes on after it. After `unavailable`, the router asks each jurisdiction in turn.

**Test.** `TransferIT.doesNotReportFailedCreditAsDeclined`, `completesTransfersBehindAnErasedPayee` and `findsMovedCustomerWhileItsIssuerIsUnavailable`.

**Cost.** During an outage, residence probes go to the other jurisdictions too.

## The erasure of a payer destroyed its open transfer

The outbox is a record of the payer, so an erasure between the debit and the credit lost the amount. The example now erases only in `closeAccount`, which
refuses further debits and credits, completes the outbox, and then erases. `customer erase` bypasses that.

An outbox in a clearing customer was rejected for now: while a transaction covers one customer, an erasure between the debit and the clearing
customer's record leaves the transfer undecidable.

`TransferIT.completesOpenTransferBeforeItErasesThePayer` and `keepsPayerWhoseOpenTransferCannotBeCredited` cover it.

## The clearing records abroad kept the id of an erased payer

**Found by** a model that read the example's manual.

**Cause.** The key of an outcome was the transfer's reference, which has the payer's id. Outcomes are never deleted, and a rejection is stored in every jurisdiction.

**Fix.** The key has the SHA-256 of the reference. A credit and a refund also read the unhashed key, so a transfer that release 0.4.0 has credited is not refunded. Those earlier keys stay.

**Cost.** One more check per credit, and one more read per jurisdiction after a refused credit. Processes of both versions must not run together.

**Tests.** `TransferIT.keepsNoIdOfErasedPayerAbroad` and `keepsOutcomeOfPreviousRelease`.

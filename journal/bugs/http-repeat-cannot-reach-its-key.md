# The HTTP repeat of a committed transaction cannot reach its key (open)

**Found by** a model that tested the [fix of transactions' hints](transaction-hint-sends-parts-abroad.md).

**Symptom.** A client of 0.4.0 commits a keyed payment, and the payer moves abroad. The repeat over HTTP gets `wrong_jurisdiction` without a hint. Nothing is paid twice, but the caller does not learn of the commit.

**Cause.** The key has left with the payer, and the payee has no marker. Likewise, no marker is left here if all customers have left for different jurisdictions.

**Attempt.** The error now says to check the records after an unknown outcome, and a Java client or the command line still gets the replay. Two fixes were rejected without being built. A hint
sends the payee's part abroad. `outcome_unknown` would also answer every new payment of that payer, on every retry. A fix needs a query of the key by its fingerprint, across the border.

**Test.** `TransactionKeyTest.gatewayReplaysPaymentFromPreviousReleaseAfterPayerHasLeft`, expected to fail.

# The Java client denied the committed payment of an erased payer

**Found by** a model that tested the fixes of the request path.

**Symptom.** After the payer's erasure, the repeat in Java or with `txn --parts` was `customer_not_found`, although the payee had the credit.

**Cause.** [The earlier fix](http-repeat-denies-commit.md) asked for the markers only in a gateway.

**Fix.** Every coordinator asks for them if the first customer does not exist.

**Cost.** Such a replay has no part's result, so `PartResults.parts` is empty.

**Test.** `TransactionKeyTest.replaysPaymentOfErasedPayer` failed without the fix.

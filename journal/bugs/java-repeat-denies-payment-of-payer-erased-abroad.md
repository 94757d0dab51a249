# The Java client denied the payment of a payer who was erased abroad

**Found by** a model that tested the clients.

**Symptom.** The payer moved after a keyed transfer, and was erased there. The repeat followed the hint, and ended with `customer_not_found` although the payee had the credit.

**Cause.** [The earlier fix](java-repeat-denies-payment-of-erased-payer.md) consulted only the markers of the jurisdiction that reported the erasure.

**Fix.** Before it returns the first customer's hint, a coordinator with a resident party locates that customer, and judges by the markers if it is erased. Where no party resides, it names the jurisdiction of one that exists.

**Cost.** One local round trip per later part before such a hint, and a lookup abroad if the parties are separated.

**Test.** `TransactionKeyTest.replaysPaymentOfPayerWhoWasErasedAbroad` failed without the fix.

# A reordered repeat replaced the result of a declined transaction

**Found by** a model that tested transactions across customers.

**Symptom.** A declined payment was repeated in another order, which got `idempotency_mismatch`. From then on the first order got it too.

**Cause.** The new first customer stored its own failed condition before the orders were compared. Each order then found the other's result.

**Fix.** The leader marks a decline that it replays. The order check of such a call ignores other declines, and still refuses if another order has committed.

**Cost.** Two optional fields, which 0.4.0 ignores. Stored declines have no time, so the second repeat of the reordered call gets its own failed condition. Nothing is paid in either order.

**Test.** `TransactionKeyTest.replaysDeclineAfterReorderedRepeat`.

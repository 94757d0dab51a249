# A keyed transaction with a slow first part was always sent twice

**Found by** a model that tested the fixes of the request path.

**Symptom.** With a first part of 1 MB at 3.4 Mbit/s, every call ended as `outcome_unknown` after 4.5 s. The client of 0.4.0 committed in 2.6 s.

**Cause.** Later parts carry the idempotency key only for 1.9 s after the first part was sent. Without it they were refused, and the client started again.

**Fix.** Before a later part, the client confirms the first customer's residence again if that time has passed.

**Cost.** At most one more round trip before such a part. A part that waits in a queue beyond the confirmation still causes a second attempt.

**Test.** `TransactionKeyTest.commitsFirstAttemptWhosePreparesOutlastResidenceWindow` failed without the fix. A version whose first part waited for a lock did not.

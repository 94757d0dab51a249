# The purge of a large payee locked its payers

**Found by** a model that tested transactions, on real processes.

**Symptom.** During the purge of 3.8 million records, a payer's reads of its own balance waited 4.2 s.

**Cause.** The decide waited for the rewrite, and so did the inquiry that would have released the payer's lock.

**Fix.** A customer whose changes are held refuses the first attempt of a decide at once, as `MOVING` with a conflict. The coordinator
aborts the other parts, waits for the customer without locks, and starts again.

**Limit.** A decide whose earlier attempt has an unknown outcome still waits with its locks, since only the decider knows that outcome.
A Java client of 0.4.0 repeats the decide, and keeps the locks as before.

**Test.** `RetentionBystanderTest.purgeOfPayeeDoesNotLockItsPayer`.

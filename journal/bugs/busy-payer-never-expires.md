# A busy payer's records never expired, and its purge never started

**Found by** models that tested retention and transactions, on real processes.

**Symptom.** Under 45 payments per second from one customer, none of its 1,000 expired records was deleted in 48 s.

**Cause.** The sweeper gave up on a locked customer, and the next prepare followed each resolve at once. The purge waited for the sweeper.

**Fix.** The sweeper's visit waits for the lock like a request, and so runs before the next prepare.

**Test.** `OverdueRecordTest.recordsOfBusyPayerExpireAndItsPurgeEnds`.

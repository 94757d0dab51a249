# A waiting probe retained every timed-out call

**Found by** a model that tested the clients.

**Symptom.** Under sustained overload the client's live heap grew by 18 MiB/s, and 19 of 20 customers that needed a
probe were never served.

**Cause.** A throttled queue sends its newest call while its head is overdue, and drops timed-out calls only at the
head. A probe has no timeout and lives while any call waits for it, so it stayed at the head. `RetryBudget` had the same
two rules.

**Fix.** `CallQueues` has the rules for both queues. A probe that has outlived its first waiter's timeout is sent first,
and timed-out calls behind it are dropped. A probe also drops finished waiters when it gets a new one. Priority for all
probes was rejected: with a cold cache they could take the whole window.

**Test.** `OverloadTest.releasesATimedOutCallBehindAWaitingProbe` and
`sendsAProbeThatLaterCallsKeepAtTheHeadOfAThrottledQueue`.

# A lock convoy outlasts the fault that started it

**Found by** a model that ran stress tests.

**Symptom.** 80 clients sent 14 transactions per second across 5 of 20 customers. Long after a pause of 4 s, more than half still failed.

**Cause.** All losers of a conflict restarted at the lock's release, and took their other locks in parallel. With a backlog, that commits fewer transactions than arrive.

**Fix.** A transaction of three or more parts backs off for a random time that grows eightfold with each conflict. Its last attempt starts at 80% of the timeout.

Each row is one simulated run: the commits of 71 transactions that were sent 20 s after a burst.

| Retry | Commits |
|---|---|
| At once, as before | 46 |
| The lowest digest first, then the others in parallel | 41 |
| One lock after another, in digest order | 57 |
| After a backoff that shrinks toward the deadline | 68 to 70 |
| After a backoff that only grows | 71 |

**Cost.** A transaction that loses several conflicts can wait for seconds while its customers are free. A Java client of 0.4.0 does not back off.

**Test.** `TransactionConvoyTest.returnsToItsRateAfterABurst`.

# A prepare loses its position in a lock's queue after 1 s

**Found by** a model that investigated [another starved prepare](loading-prepare-misses-every-release.md).

**Symptom.** Eight clients keep paying from one customer, and each holds its lock for 300 ms. Of 10 further transactions, 6 failed as `unavailable`, each while 14 others committed. They had no effect.

**Cause.** Prepares get the lock in the order of their arrival. A shard refuses a request that has waited for 1 s, and its retry joins the end of the queue.

**Attempt.** With the oldest transaction first, all 10 committed. But of 800 payments at 40/s, which overload one payer, 130 committed instead of 187, and 12 instead of 4 had an unknown outcome.
Presumably the lock went to those without time for their decide. A client with a fast clock would starve too. It was undone.

**Open.** `LockFairnessTest.commitsTransactionThatWaitsLongerThanOneAttempt` is expected to fail. Untried: the oldest first among those that have enough time left, by an age that no wall clock affects.

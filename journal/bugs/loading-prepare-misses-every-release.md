# A prepare that kept loading its records never got the lock

**Found by** the simulator, in seed 1000019 of an intermediate commit, whose cache has 2,000 bytes.

**Symptom.** For 30 s, one prepare was refused after each wait of 1 s, while four other payers of the customer took its lock in turns.

**Cause.** Each woken task checks whether its records are in memory. Those of this prepare had left again, so it started a load, and the next waiter took the lock.
`RecordLoad` limits the rounds of loads, but restarted its count whenever the records were ready, even if the task then found the customer locked.

**Attempt.** A waiting prepare keeps its count. After 4 rounds and 250 ms, or 32 rounds, it reads on the shard's thread, and so keeps its position in the queue.
All 10 transactions of the test then committed. That changes what the simulator's seeds do, and no time was left to run them.

**Open.** `LockFairnessTest.commitsTransactionWhoseRecordsExceedCache` is expected to fail.

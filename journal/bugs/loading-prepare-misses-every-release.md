# A prepare that kept loading its records never got the lock

**Found by** the simulator, in seed 1000019 of an intermediate commit, whose cache has 2,000 bytes.

**Symptom.** For 30 s, one prepare was refused after each wait of 1 s, while four other payers of the customer took its lock in turns.

**Cause.** Each woken task checks whether its records are in memory. Those of this prepare had left again, so it started a load, and the next waiter took the lock.
`RecordLoad` limits the rounds of loads, but restarted its count whenever the records were ready, even if the task then found the customer locked.

**Fix.** A waiting prepare keeps its count. After 4 rounds and 250 ms, or 32 rounds, it reads on the shard's thread, and so keeps its position in the queue.

**Test.** `LockFairnessTest.commitsTransactionWhoseRecordsExceedCache`. Without the fix, all of its 10 transactions fail.

**Cost.** Such a prepare can block its shard for its reads from the disk.

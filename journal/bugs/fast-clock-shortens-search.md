# One fast wall clock makes the search start too late

**Found by** a model that tested the search for partial transactions and the backups' links.

**Symptom.** With the survivor's clock five minutes fast, `region recover` exited with 0 and served halves of transfers.

**Cause.** A disk recorded its age by its own wall clock, while decision times follow the median clock.

**Fix.** It records the lower of the wall clock and the next commit time. The end of a search has the higher. A time that 0.4.0 has recorded stays until the shard's next write.

**Tests.** `TransactionSearchTest.fastClockOfSurvivorDoesNotDelayStartOfSearch`.

# A recovery forgot an aborting move

**Found by** a model that tested the operator's tools.

**Symptom.** A move to us stayed `aborting`, because a node there was down with staged records. After eu was recovered from
older copies, an erasure in eu was `done` while that disk held the records.

**Cause.** `CustomerResolver` reconstructed an abort only from a staged or prepared copy. A destination that has applied the
abort has neither.

**Fix.** It also reconstructs each unfinished abort that has no other source. The erasure then waits for it as for any
earlier move.

**Test.** `ErasureAfterRecoveryTest.erasureWaitsForAbortedMoveThatSourceHasLost`.

**Cost.** None.

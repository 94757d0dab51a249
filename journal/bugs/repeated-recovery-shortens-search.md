# A repeated `region recover` searches too short a time, or not at all

**Found by** a model that tested the operator's tools.

**Symptom.** After one interruption, the next run searched only the last minute. After two, it did not search. Both exited with 0 and left half transfers served.

**Cause.** A run derived the start from the partitions that still needed a recovery, and recorded the recovery in `history` before its search.

**Fix.** The shards store the pending search with its start. A repeat continues it, and a new recovery keeps the earlier start.

**Tests.** `InterruptedSearchIT`, `TransactionSearchTest.laterRecoveryKeepsStartOfPendingSearch` and `SearchPlannerTest`.

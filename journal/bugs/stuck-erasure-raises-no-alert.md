# `DomicileMovesStuck` was silent for a stuck erasure

**Found by** a model that followed the manual as a bank would.

**Symptom.** The alert was not pending while an erasure waited for a lost disk.

**Cause.** Any move that the shard finished within 10 minutes silenced it.

**Fix.** It also fires 30 minutes after a shard began to drive a move that is still unfinished, by the new gauge `domicile_oldest_move_age_seconds`. A change of leader restarts that time.

**Test.** `deploy/alerts-test.yml` and `UnfinishedMoveLimitTest.reportsAgeOfOldestUnfinishedErasure`.

**Cost.** One optional field in the shard's status.

# A recovery with 200,000 given erasures stalled the shards

**Found by** a model that tested the operator's tools.

**Symptom.** Each run ended with "no answer from" a running node, and the jurisdiction kept losing its leaders.

**Cause.** A page was bounded by stored customers only, so one step proposed all given erasures of a partition. Each foreign
erasure became a move with three signed statements. One missing status ended the command.

**Fix.** Given erasures bound a page too, a foreign one starts no move, and the command repeats a missing status for 10 s.

**Test.** `ErasureAfterRecoveryTest.givenErasuresAreProposedInPages`: with pages of 32, a group had 321 unapplied entries
without the bound. The original case passes on real processes.

**Cost.** The command reports a node that stops during the run 10 s later.

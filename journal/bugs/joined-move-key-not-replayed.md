# The source did not replay the key of a request that joined a move

**Found by** a model that checked recorded histories of real processes.

**Symptom.** A keyed request for a move that was already copying got 202. Its repeat after the cutover got 421.

**Cause.** Its result was only in the records, which leave at the cutover. The header kept one key per move.

**Fix.** `PlacementCommands.joinMove` keeps every key's result in the header (`Move.earlier_results`). An erasure commits at once, so a
later request for it stores no key, and gets the current state of the same erasure.

**Test.** `JoinedMoveKeyTest`.

**Cost.** One stored result in the header per key. A move takes 32 keys; a further one gets `move_in_progress`.

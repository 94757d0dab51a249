# `backup restore` aborted a move without an audit entry

**Found by** a model that tested the disclosed limits. It restored a customer whose move waited for its destination. The move was aborted silently, and a later recovery took it for finished,
and quarantined the customer as `undone_move`.

**Cause.** Every restore aborted an undecided move or purge, also that of an unchanged customer. Only `move abort` is audited as an abort.

**Fix.** The nodes refuse the restore of a served customer as `move_in_progress`. The preview refuses too, for any customer, so that the command changes none of the others.

**Cost.** A restore waits for the move, or for the operator's abort.

**Tests.** `SeedConsistencyTest.refusesRestoreDuringMove`, and `LostMovesIT.restoreAbortsNoMoveSilently`.

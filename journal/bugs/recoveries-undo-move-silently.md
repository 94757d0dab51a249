# Two recoveries silently undid a finished move

**Found by** a model that tested the operator's tools.

**Symptom.** A customer moved from eu to us. Both were recovered from older copies, each with the move's receipt. eu served the
customer again, and neither output named it.

**Cause.** `RecoveryEvidence` verified the receipt of a move and discarded it.

**Fix.** The order has each customer's newest move abroad. A shard reports it if the customer stays resident from an earlier
arrival, and the command lists it in `undone_moves` and in the history. The move itself is still lost, like every change that no
disk has. We rejected enforcing the receipt, which would destroy the only surviving copy. Audit logs are not used: they show
that a move started, and not that it committed.

**Test.** `ErasureAfterRecoveryTest.reportsFinishedMoveOnlyIfBothEndsHaveLostIt`.

**Cost.** The new fields `ForcedRebuild.moves_abroad` and `RecoveryStatus.undone_moves`. To fit into one request, a move counts
as two of the order's 1,000,000 erasures.

# The repeat of `customer purge --wait` failed after a move

**Found by** a model that tested the command line.

**Symptom.** The repeat with the same idempotency key got `record_not_found`, and wrote no receipt.

**Cause.** The key travels with the customer. The command polled the jurisdiction that had replayed it, but only the source knows the purge.

**Fix.** Moves and purges poll the jurisdiction that answered, and search the others if it lacks the move.

**Test.** `BulkMoveIT.repeatedPurgeWritesItsReceiptAfterAMove`.

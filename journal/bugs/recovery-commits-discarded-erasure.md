# A recovery committed a discarded erasure of a customer who lived abroad

**Found by** a model that tested the core.

**Symptom.** An isolated leader in eu logged an erasure, and its disk was copied. One move was then aborted, and a second
took the customer to us. Recovered from the copy, eu signed a receipt for the erasure and announced it. A later recovery of
us erased the live customer.

**Cause.** `CustomerResolver` dropped a restored erasure only for a foreign arrival or copy with exactly its attempt. The
aborted move had taken that attempt.

**Fix.** An erasure is a customer's last attempt, so any arrival or location abroad with that attempt or a later one drops
it. If a later move has only staged records, that move is aborted and the erasure is repeated after it.

**Test.** `CustomerResolverTest.restoredErasureYieldsToArrivalWithLaterAttempt` and
`restoredErasureFollowsAbortOfMoveWithLaterAttempt`.

**Cost.** None. If the customer never left, the erasure still takes effect: the restored log has removed the records before
the reconciliation. A [later fix](recovery-executes-cancelled-erasure.md) prevents that if the disk has a later write.

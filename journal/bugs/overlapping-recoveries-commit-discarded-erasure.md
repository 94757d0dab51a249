# A discarded erasure destroyed a customer in overlapping recoveries

**Found by** a model that tested the fixes of recovery.

**Symptom.** eu was restored from a disk with a discarded erasure, whose attempt a move to us had then taken. us was restored from
complete copies, and reconciled first. It removed the customer's only records, and referred requests to eu.

**Cause.** The first fix of discarded erasures covered only the resolution in the erasing jurisdiction. In us, both locations had
the same attempt, and a tie went to the other jurisdiction.

**Fix.** A resident that arrived by that attempt wins the tie, since an arrival follows the source's commit.

**Test.** `CustomerResolverTest.arrivalOutranksRestoredErasureOfItsSourceWithSameAttempt`.

**Cost.** None.

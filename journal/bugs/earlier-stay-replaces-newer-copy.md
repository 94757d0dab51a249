# Two recoveries served an earlier stay and erased a newer copy

**Found by** a model that tested the fixes of recovery, on real processes (6 of 6 customers).

**Symptom.** A is copied, a customer moves to B and is written, and B is copied. The customer moves to C and back to A. A and B are
restored and recovered together. A served the state before the write, B erased its newer copy, and neither command listed the customer.

**Cause.** C's hint makes A the newest location. `LastCopy.isHomeWithoutRecords` accepted a copy of any age there, so B did not wait.
`CustomerResolver.keep` served A's copy although B's record showed a newer one.

**Fix.** B waits while A has an older copy and has not reconciled the customer. A marks the customer as lost if its own header precedes the
newest location and a recovering jurisdiction has a newer copy. B then claims it, and lists the undone move.

Copies were ordered by generation, which lost writes in a second way: a claimed copy keeps its old generation, so an earlier stay
elsewhere outranked the writes after the claim. They are now ordered by version, which travels with the customer and which each recovery
raises. The generation breaks a tie.

The first fix also gave up A's records for a prepared copy of a later move from A with the same version. B sends no claim for that, and
A aborts the move, so both copies would have been erased. Reading found it; `CustomerResolverTest.recordsAreKeptBesideRestoredCopyOfLaterMoveWithSameVersion` shows it.

**Tests.** In `EarlierStayRecoveryTest`: `newerRestoredCopyIsServedAfterReturnThroughThirdJurisdiction`,
`newerRestoredCopyWaitsForHomeThatReportsEarlierStay` and `claimedCopyWithLaterWriteOutranksHigherGeneration`. Each failed before the fix.

**Cost.** The customer is served in B, so the operator must move it again. A still serves its earlier stay if B is restored only after A's recovery.

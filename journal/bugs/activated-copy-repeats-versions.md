# A second recovery repeated the versions of an activated copy

**Found by** a model that examined leads from reading the code.

**Symptom.** In the simulator, two recoveries from the same copies each committed a move whose destination had prepared. The
next write there got version 10000000000001 both times.

**Cause.** `Destination.activate` raised the counters to the floors of the incarnation without the offset from the wall
clock, which covers an incarnation that is used twice (`second-recovery-repeats-versions.md`).

**Fix.** It adds the offset, as the other two callers do. The offset has no part in the expiry of idempotency keys, as was
first suspected.

**Tests.** `RegionRecoveryTest.repeatedIncarnationActivatesPreparedCopyAboveVersionsOfItsFirstUse`.

**Cost.** None.

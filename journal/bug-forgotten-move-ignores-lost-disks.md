# An erasure ignored the lost disks of a forgotten destination

**Found by** a model that tested the fixes of recovery. **Open.**

**Symptom.** Both ends of a move were recovered from earlier copies. A later erasure was `done` while an unretired disk of the destination had the records.

**Cause.** No header shows the move, so `Reconciliation.tryClaimOwnership` sends no claim. A given receipt only lists the move as undone.

**Proposed fix.** Make such erasures wait for the disks that the other recovery has listed.

**Test.** `LostArrivalRecoveryTest.erasureWaitsForLostDiskOfDestinationOfForgottenMove`, expected to fail.

# An erasure after a claim does not wait for the destination's lost disks

**Found by** a model that reviewed the fix in `bug-recovery-erases-last-copy.md`. It was reproduced in the simulator, not on real processes.

**Symptom.** A customer moves from eu to us. us loses the arrival, and one of its disks that had the records is not retired. eu is then
recovered from an older copy, claims the customer and erases it. The erasure is `done`; in us it would have waited for that disk.

**Cause.** `OwnershipClaims.grantClaim` creates no move, so nothing waits for the granting jurisdiction's holders.

**Open.** No fix was tried. The grant could be recorded as a move in state `erasing`. The claim stays, because without it the only copy is lost.

**Tests.** `LostArrivalRecoveryTest.erasureAfterClaimWaitsForLostDiskOfDestination` is expected to fail. `erasureInDestinationWaitsForItsLostDisk` is its control.

# An erasure after a claim did not wait for the destination's lost disks

**Found by** a model that reviewed the fix in `recovery-erases-last-copy.md`. It was reproduced in the simulator, not on real processes.

**Symptom.** A customer moved from eu to us. us lost the arrival, and one of its disks that had the records was not retired. eu was then
recovered from an older copy, claimed the customer and erased it. The erasure was `done`; in us it would have waited for that disk.

**Cause.** `OwnershipClaims.grantClaim` wrote only a hint, so nothing waited for the granting jurisdiction's holders.

**Fix.** The grant commits a move to the claimant, which copies nothing. That move waits for the holders of the lost home and for the move
that brought the customer there. The claimant takes it as its arrival, so the ordinary chain of settlements covers every earlier home.

The new arrival hid the undone move from `UndoneMoves`. So the move has the flag `grants_claim`, and the claimant lists the
move that the grant names, even without a receipt.

We rejected, by reasoning, a grant that does not wait for its arrival if that came from the claimant. That arrival can itself wait for a third jurisdiction.

**Tests.** In `LostArrivalRecoveryTest`: `erasureAfterClaimWaitsForLostDiskOfDestination`, its control `erasureInDestinationWaitsForItsLostDisk`,
and `erasureAfterClaimWaitsForUnfinishedMoveToClaimant`. The first two only required that the erasure was unfinished after 20 s, which an erasure that
hangs for any reason satisfies. They now also require that the lost disk has the records, and that its retirement finishes the erasure.

**Cost.** `Move.grants_claim` and `MoveSummary.grants_claim`. `move list` shows a move that no operator started, until the lost disks are retired.

# A seed of an earlier stay makes the source erase the later one

**Found by** a model that tested the [wait for the destination's backup](../backup-during-move.md).

**Symptom.** A customer left `eu`, was paid in `us`, and returned, all while the agent of `eu` was down. `eu` lost all disks. After the seed it served the old balance, and the agent of `us` erased the only copy of the payment.

**Cause.** The recovery served any complete copy, and the agent confirmed the return with any snapshot of the customer.

**Fix.** A source with an agent marks its unfinished moves in the inventory (`MoveSummary.may_have_backup`). The recovery quarantines records that precede such a move as `unproven_copy`. An agent
confirms an arrival only with a snapshot of the nodes' incarnation, which a quarantined or lost customer does not get. So the source keeps its history until an operator restores, releases or erases the customer.

**Cost.** That customer is not served until then. If a recovery quarantines a customer between its arrival and the confirmation, the move waits for the operator too. The field is optional, and 0.4.0 ignores it.

**Test.** `DepartedHistoryTest.keepsLaterStayWhileDestinationHasOnlySeedOfEarlierStay` found the later stay erased without the fix. `QuarantineChecker` now accepts `unproven_copy` after a single loss
if the run has agents and the records precede the last arrival.

# A customer was lost in one jurisdiction and resident in another

**Found by** the simulator, with disasters in two jurisdictions in every run: seed 1624 of 1001 to 1900, at commit `02d5a6ee`.

**Symptom.** A customer moved from br to us and was re-homed there. Both lost the move, but us kept a change in the new home's log. After the recoveries
br served the customer, and us listed it as lost. So us answered `customer_not_found`, and would have signed a receipt for its erasure.

**Cause.** `GapRepair` marks such a customer as lost. The header showed no move, so the inventory of us omitted it.

**Fix.** An inventory lists every lost customer. A jurisdiction with a complete copy waits until the sender has reconciled that
customer, and then [claims it](claim-ignores-lost-disks.md).

Treating the mark as an ordinary location before that was rejected by reasoning. It has attempt 0, so a third jurisdiction could copy it into a hint, which wins
a tie with the restored records.

**Test.** `LostArrivalRecoveryTest.destinationWithOnlyLaterWriteRefersToRestoredSource`.

**Cost.** A recovering jurisdiction receives the digest of each lost customer abroad, and stores a hint for it.

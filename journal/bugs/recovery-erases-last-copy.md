# A recovery erased the only copy of a customer

**Found by** a model that followed the runbook on real processes.

**Symptom.** A customer moved from eu to us. us was recovered from older copies, and listed the arrival as lost. eu was then
recovered from copies that had the customer. It erased the records, referred to us, and listed nothing.

**Cause.** A lost header is a location like any other, and its recovery had raised its attempt. Nothing checked that the
newest location has records.

**Fix.** A reconciliation that has the newest complete copy sends an `OwnershipClaim` to the lost home, and repeats its page from
that customer. The lost home replaces its mark by a move with the next attempt, unless it has erased the customer or granted another
claim. The ordinary rule then keeps the records. A leader that is itself reconciling grants claims for the digests that it has passed.
All leaders proceed in the order of digests, so the lowest waiting claim is always granted.

| Rejected by reasoning | Why |
|---|---|
| Ignore a lost location | The lost home would still accept an erasure and sign its receipt, and would refuse the repeated move. |
| Keep the records, and tell the lost home afterwards | It could erase the customer in between. |

**Tests.** `LostArrivalRecoveryTest`. Three of its tests failed before the fix. Another checks that an erasure at the
lost home holds. None makes two recoveries claim from each other.

**Cost.** A new border message, and `CustomerSummary.lost`. The recovery waits until the lost home has committed the move.

**Two cases that the first fix left.** In both, the customer had moved from eu to br and on to us, and eu erased its restored records.

| Case | Fix | Test |
|---|---|---|
| The move from br was unfinished. No claim was sent, because a later erasure would not have waited for the disks of br. | [The grant is a move](claim-ignores-lost-disks.md), which waits for them. | `copyIsServedWhileMoveFromThirdJurisdictionIsUnfinished` |
| us was reconciling too, and had not reached the customer, so it had no mark to claim. | An inventory reply has its group's cursor. eu repeats the page while the newest home has no complete copy and has not passed the customer. | `copyIsServedIfItsJurisdictionReconcilesBeforeLastDestination` |

Waiting until us has finished its reconciliation was rejected by reasoning: two recoveries could wait for each other over different customers.
With the cursor, a leader waits only for one that is stopped at a lower digest.

A restored copy is still erased if its customer's home has the records at that time, and loses them later.

# A recovery erased the only copy of a customer

**Found by** a model that followed the runbook on real processes.

**Symptom.** A customer moved from eu to us. us was recovered from older copies, and listed the arrival as lost. eu was then
recovered from copies that had the customer. It erased the records, referred to us, and listed nothing.

**Cause.** A lost header is a location like any other, and its recovery had raised its attempt. Nothing checked that the
newest location has records.

**Fix.** A reconciliation that has the newest complete copy sends an `OwnershipClaim` to the lost home, and repeats its page from
that customer. The lost home replaces its mark by a hint with the next attempt, unless it has erased the customer or granted another
claim. The ordinary rule then keeps the records. A leader that is itself reconciling grants claims for the digests that it has passed.
All leaders proceed in the order of digests, so the lowest waiting claim is always granted.

| Rejected by reasoning | Why |
|---|---|
| Ignore a lost location | The lost home would still accept an erasure and sign its receipt, and would refuse the repeated move. |
| Keep the records, and tell the lost home afterwards | It could erase the customer in between. |

**Tests.** `LostArrivalRecoveryTest`. Three of its tests failed before the fix. Another checks that an erasure at the
lost home holds. None makes two recoveries claim from each other.

**Cost.** A new border message, and `CustomerSummary.lost`. The recovery waits until the lost home has committed the hint.

**Not covered.** No claim is sent while the lost home has an unfinished move from a third jurisdiction, because a later erasure would
not wait for that jurisdiction's disks. The restored records are then erased, and the customer is listed as lost.
`copyIsServedWhileMoveFromThirdJurisdictionIsUnfinished` is expected to fail. A restored copy is also
erased if the newest home has not yet found its loss; that home then lists the customer.

# A recovery asked to erase a customer that was already erased

**Found by** two models that tested recoveries on real processes. The steps below were derived from the code, and repeated in the simulator only.

**Symptom.** us erased a customer, and br restored it. The operator erased it again in br, as the recovery of us had advised. A later recovery of us listed
it in `unrepeated_erasures` again.

**Cause.** Evidence of a local erasure and a hint to another jurisdiction were enough for the entry, even if that jurisdiction reported its own erasure.
[Concurrent recoveries](concurrent-recoveries-replace-true-home.md) were a second cause of such entries.

**Fix.** The customer is not listed if the jurisdiction of the hint reports that it has erased it. If that jurisdiction is recovering too and has yet to
repeat the erasure, the customer is still listed.

**Test.** `RegionRecoveryTest.omitsErasureThatAnotherJurisdictionHasRepeated`.

**Cost.** None.

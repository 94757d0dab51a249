# A claimed customer had a lower epoch than its former home's hint

**Found by** a model that checked recorded histories of real processes.

**Symptom.** eu and br were recovered together, with incarnations 1 and 2. eu claimed a customer that br had lost, and it was then moved to us. A locate
in eu answered `moving` for all 12 s of retries (6 of 6 customers).

**Cause.** br had raised the epoch to the floor of incarnation 2, and eu only to that of incarnation 1. So the stale hint from br to eu outranked the hint from eu to us.

**Fix.** `CustomerResolver.keep` raises the epoch above that of every other jurisdiction's record, as it does for the attempt. Versions need no such rule,
because a jurisdiction that has lost a customer issues none.

**Test.** `EarlierStayRecoveryTest.claimantWithLowerIncarnationExceedsEpochOfFormerHome`.

**Cost.** None.

# A recovery erases a customer whose id 0.2.0 created again

**Open.** Found by a model that tested upgrades on real processes.

**Symptom.** On 0.2.0, customers of eu were erased in us. Both were recovered from earlier copies, and eu created the ids again. After the
upgrade, a recovery of eu from an intact region erased all the new customers.

**Cause.** [The earlier fix](recovery-erases-recreated-customer.md) only prevents the second creation. An erasure notice has just a
digest, so this state looks like that of a customer who moved abroad and was erased there in history that both ends have lost.

**Failed attempts.** Both exempt a resident customer who was created after a recovery, and of whom no jurisdiction knows a move.

1. Always. An erased customer returned in each of the three passing tests of `RecreatedCustomerRecoveryTest`.
2. Only if no foreign incarnation exceeds that of the customer's version, since a destination forgets a move only in a later recovery.
   This passed those tests, and kept 5 of 5 customers on real processes. But incarnations can repeat. In the simulator, all jurisdictions
   were restored to before any recovery, us repeated the erasure from a receipt, and eu was then recovered from a newer copy: it served
   the erased customer, whom it erases without the rule. The rule also stops protecting after any later recovery abroad.

**Fix.** No rule can decide it, so the customer is [quarantined](../quarantine.md).

**Test.** `RecreatedCustomerRecoveryTest.keepsCustomerWhoseIdHasNoticeOfEarlierErasure` failed before.

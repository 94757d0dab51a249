# A seed drops a hold that a quarantined customer has got

**Found by** the simulator's seeds with transfers beside restores, seeds and recoveries, which a model wrote.

**Symptom.** A customer with one hold got a second one during its quarantine. After a seed, the removal of the first left it without any.

**Cause.** The feed omits a quarantined customer's changes, so the backup had its newest header and an old list of holds. The recovery ignored the audited hold, because that header is later.

**Fix.** The seed adds the hold `recovered` to the list of a customer whose newest header is quarantined and has holds.

**Cost.** The operator must remove that hold even if none was lost.

**Test.** `SeedConsistencyTest.keepsLegalHoldFromQuarantine` failed before.

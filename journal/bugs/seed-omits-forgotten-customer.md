# A seed of a time before a recovery omits the customers whom that recovery has forgotten

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** A payee was created and paid, and a recovery lost both changes. A seed of a time before that loss served the payer's debit, and the payee was `customer_not_found`. Nothing was reported.

**Cause.** The seed omitted every resident whose header was of an earlier incarnation than its partition's, whatever the time, and the audit ignored them.

**Fix.** One who was created here is seeded if its history covers the time. The others stay omitted, and the audit quarantines a resident whose state from before that recovery has a lost part with one.

**Test.** `SeedConsistencyTest.seedsCustomerWhomRecoveryHasForgottenOnlyAtEarlierTime` fails without the fix.

# A permanent `outcome_unknown` was resent until the timeout

**Found by** a model that tested the export of idempotency keys.

**Symptom.** While 16 callers repeated imported keys, the payer's new transfers got `overloaded` after 3 s.

**Cause.** The client took the stored `outcome_unknown` of an import, a purge or a restore for a transient one. Each repeat held one of the payer's two permits until its timeout.

**Fix.** The leader sets `Failure.fenced` in these answers, also for results that 0.4.0 has stored. Clients of 0.4.0 end a call at that flag too. A leader of 0.4.0 does not set it.

**Tests.** `TransactionKeyTest.repeatOfImportedKeyEndsWithoutTimeoutAlsoAfterPurge`, `DamageRepairTest.restoreRefusesKeysOfWritesAfterItsExport`. The first also shows that a purge keeps imported keys, which the finder had doubted.

# A deeply nested recovery record broke `history`

**Found by** a second model that tested roles and input on real processes.

**Symptom.** After one `RecordRecovery` with 997 nested arrays, `history` always failed.

**Cause.** The request was within the default depth of 1,000, but the response that wraps the stored entry was not.

**Fix.** An admin body has at most 32 levels.

**Tests.** `CommandValidationTest.refusesAnAdminBodyWithTooManyTokensAndARecoveryThatNeverRan`.

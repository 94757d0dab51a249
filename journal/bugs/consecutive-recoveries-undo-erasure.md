# Consecutive recoveries undid a witnessed erasure

**Found by** a model that tested the operator's tools.

**Symptom.** us witnessed an erasure in eu and was recovered from older copies. When eu was recovered later, it served the
customer again.

**Cause.** An inventory listed only the notices that its sender had received, and a recovery stored none of them.

**Fix.** An inventory also lists the sender's own erasures, and the recovering jurisdiction stores all of them. A sender that
is reconciling omits an erasure that it has yet to announce, since that can be a discarded entry of a restored log.

**Test.** `ErasureAfterRecoveryTest.erasureSurvivesConsecutiveRecoveriesOfAllJurisdictions`.

**Cost.** `WitnessedErasure` has the new field `by_sender`, and an inventory has one more element per erasure of its sender.

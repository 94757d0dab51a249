# A recovery ignored the audited revocations of a new region

**Found by** a model that read the recovery command. It was shown by a unit test, not on real processes.

**Symptom.** `region recover --audit-logs` did not repeat the revocation of a user whose region the directory's `cluster.json` lacked.

**Cause.** `RecoveryEvidence` selected its jurisdiction's revocations by the regions in that file, which can be older than a `region replace`.

**Fix.** A revocation for an unknown region is repeated unless a node of another jurisdiction logged it, as an erasure is.

**Test.** `RecoveryEvidenceTest`.

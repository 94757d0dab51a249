# One serving partition counted as proof for a whole jurisdiction

**Found by** a model that tested the suspected bugs.

**Symptom.** The second node of each region of two jurisdictions was restored. Both recoveries asked for no attestation, and served erased
customers again. They did not ask for `--highest-recovery` either, so a recovery number could repeat.

**Cause.** Each shard surveyed one partition, and the answer said whether any group of the answering shard served.

**Fix.** Each shard surveys every partition that it hosts, and the answer is about that partition. Erasures and moves are proven per partition.
The highest number is proven only by a jurisdiction that serves all partitions.

**Tests.** `UnprovenRecoveryTest.servesNoErasedCustomerWithoutAttestation` and `needsHighestRecoveryIfNoJurisdictionServesAllPartitions`.

**Cost.** A survey sends three messages per replica and other jurisdiction. The answers of release 0.4.0 prove nothing, so a mixed cluster needs the attestations.

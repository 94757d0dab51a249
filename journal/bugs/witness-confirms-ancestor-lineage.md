# Witnesses confirmed a rollback across two recoveries

**Found by** a model that tested the fixes of disk trust, on real processes.

**Symptom.** Two nodes recovered twice while their witnesses were down, and were later rolled back. A customer had two homes. Nine recoveries
had that effect with the witnesses up.

**Cause.** A report ended only its parent lineage, and a witness kept eight lineages per node.

**Fix.** An accepted lineage ends all others, an unknown first lineage is stale, and a witness keeps 64. The simulator had never counted a
witness after a change of lineage; it now does for a return to the first one. A later lineage that no witness ever saw still passes there.

**Test.** `ForeignWitnessTest.rollbackAcrossTwoUnwitnessedRecoveriesIsRevealed`.

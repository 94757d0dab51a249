# `region recover` ignored a learner with newer state

**Found by.** A model that followed suspected bugs on real processes.

**Symptom.** The voters were restored, and the target of a replica move kept its newer disk. A deposit after the recovery was
acknowledged and lost, or each new leader stopped on an acknowledgement beyond its log.

**Cause.** Only voters were asked in the election, and only their stores were merged. The learner kept higher indexes and sequence numbers.

**Fix.** Learners are participants of the [plan](recovery-needs-removed-node.md). They vote, can win, and are merged. Resetting
their logs was the other option; it would discard acknowledged writes that a disk has.

**Test.** `RecoveryAfterNodeChangeTest.keepsNewerStateOfLearner`.

**Cost.** One more merge per group for each further participant.

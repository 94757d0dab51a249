# A later `region recover` repeated the lists of a finished one

**Found by** a model that tested recoveries on real processes.

**Symptom.** Two regions were copied during a recovery, which listed one lost customer. That customer was erased. When those regions were
later restored, the second recovery listed it again.

**Cause.** A run continued an earlier recovery if any shard had a plan. The copies still had theirs, so the surviving process kept its lists.

**Fix.** A plan counts only if the newest log of one of its partition's groups has not started or not finished it (`PartitionSurvey.hasUnfinishedPlan`).

**Wrong guess.** The first reproduction did not erase the customer, and its control failed too. Every recovery lists the customers who are still lost, which is right.

**Test.** `InterruptedRecoveryTest.laterRecoveryFromCopiesWithPlansOmitsEarlierLoss`.

**Cost.** None.

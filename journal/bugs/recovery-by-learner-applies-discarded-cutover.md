# A recovery that elected a learner applied a discarded cutover

**Found by** a model that tested [the deferral of cutovers](recovery-applies-discarded-cutover.md) on real processes.

**Symptom.** During a `node drain`, an isolated leader and a learner logged cutovers. The successor aborted the moves, and the other
voters lost their disks. When `region recover` elected the learner, 5 of 21 and 5 of 17 customers were lost, although both intact disks had them.

**Cause.** Only the elected leader and the non-voters deferred their cutovers. A voter applied its own entry, on the assumption that it
and the elected leader are a quorum. With a learner they are not, and the merge spread the voter's tombstone.

**Fix.** During a recovery, a replica defers its cutovers before it answers the vote request of a non-voter (`RaftGroup.receiveVoteRequest`).

**Rejected.** Deferring on a voter whose region has a second participant. It was not built: the test also lost the customer with the
learner in another region.

**Test.** `UncommittedCutoverRecoveryTest.keepsCustomerIfRecoveryElectsLearner`. Both cases lost the customer before the fix.
One run on real processes after the fix lost 0 of 9; that case depends on timing.

**Cost.** If a learner campaigns in a recovery, every replica may defer a cutover that was committed. Its records then stay until the
reconciliation has decided the move.

# A recovery from newer copies waited for a released voter

**Found by** a model that tested recovery with changes of nodes on real processes.

**Symptom.** After a recovery from copies that were older than a replica move, a second one from newer copies did not finish.

**Cause.** The first recovery's map lists the source replica again, and the newer logs have its release. A release was final, so
the disk got no data, while the reconciliation waited for it.

**Fix.** A plan's holders carry its incarnation, which voids a release from an earlier one. Merging stays idempotent, and a
retirement stays final. The plan also admits the disk before that entry commits, because two voters can be released.
An extra holder under an unlisted id, as for a restored replica that has left, would not admit the listed one.

**Test.** `RecoveryAfterNodeChangeTest.recoversFromNewerCopiesThatHaveReleasedVoters`.

**Cost.** `Holder` has a new field in log format 5. Older records read as incarnation 0.

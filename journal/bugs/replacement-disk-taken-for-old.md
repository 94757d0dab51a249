# A healthy replacement disk was taken for an old one

**Found by** a model that followed up the journal's leads, on real processes.

**Symptom.** A drained node got a new disk and another partition while one peer was down. That peer later reported the new disk
as old, and with one more node dead the partition had no leader.

**Cause.** A holder set that listed the new disk without the remembered one counted as proof that the new one came first.

**Fix.** A disk is old only if it is known to precede the remembered session; see
[the replaced disk](replaced-disk-votes.md). Dropping the rule alone would have trusted an old disk beside a peer whose holder
set lags, so a peer stores the disks of its holder sets when a session starts.

**Test.** `ReplacedDiskTest.peerAcceptsReplacementThatAloneIsInItsHolderSets`.

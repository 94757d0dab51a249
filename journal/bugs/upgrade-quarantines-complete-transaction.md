# After a rolling upgrade, a recovery quarantines the customers of complete transactions

**Found by** a model that tested the fixes of idempotency keys. No release has this bug.

**Symptom.** A keyed transaction with one writing part ran between a leader of 0.4.0 and an upgraded one. A later `region recover`, which lost nothing,
listed it as partial and quarantined its customers.

**Cause.** An upgraded leader wrote a link for every part with a marker, at any feature level. A leader of 0.4.0 wrote none, and the search takes a missing link for a lost part.

**Fix.** The leader of the first part decides once, by its active level, whether such a transaction leaves links. Its response and its intent have `needs_links`,
and the client passes that to the later parts. A check of the level at each part would not do, because leaders learn of the activation at different times.

**Cost.** Three new protobuf fields, which are set only from level 2 on. Before `upgrade finalize`, a transaction with one writing part leaves no links, as in 0.4.0,
so a recovery can still separate its key from its write without a report.

**Tests.** `TransactionRecoveryTest.findsNoPartialTransactionFromRollingUpgrade` failed without the fix. `findsNoPartialTransactionIfAllPartsOfKeyedWriteSurvive`
covers a middle part.

# A log whose synced tail read as zeros was trusted

**Found by** a model that tested the core, on real processes. [The log's design](../write-ahead-log.md) had named the case.

**Symptom.** Two nodes acknowledged writes and shut down. The last blocks of one log were zeroed. That node and the lagging third
one formed a quorum, and the writes were lost. With other bytes than zeros, the damage was detected.

**Cause.** Nothing stored where the durable records end, so any number of zeroed blocks looked like unwritten space.

**Fix.** Every write of the manifest stores the durable end, and an open that finds less reports damage. The manifest is also
written once per second while the log grows, and during a shutdown. Writing it at each commit would triple the syncs.

**Limit.** For the last second before a crash, only peers and witnesses know.

**Tests.** `SegmentedLogTest.recordedTailThatReadsAsUnwrittenIsReportedAsDamage`, `RollbackDetectionTest.lostTailOfLogIsDetectedLocally`.

**Cost.** Part of log format 5. Up to two small syncs per second and node, off the commit thread.

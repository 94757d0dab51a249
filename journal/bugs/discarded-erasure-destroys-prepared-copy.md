# A discarded erasure destroyed the prepared copy of a later move

**Found by** a model that read the fixes of recovery. A unit test confirmed it.

**Symptom.** A restored log ended with an erasure that was never committed, and another jurisdiction had the complete copy of a
later move. The recovery aborted that move and repeated the erasure, which destroyed a live customer.

**Cause.** `CustomerResolver` treated a complete copy like a partial one.

**Fix.** It commits the move, unless a witness or the operator's files prove an erasure. A destination that is recovering too keeps
its copy until the source has decided.

**Tests.** `CustomerResolverTest.restoredErasureYieldsToPreparedCopy`, `preparedCopyStaysWhileItsSourceReconcilesRestoredErasure` and
`provenErasureAbortsPreparedCopyThatFollowsRestoredErasure`. The two tests that expected the abort now use a partial copy.

**Limit.** Without a complete copy, the erasure takes effect, like any other timed-out command in the restored log.

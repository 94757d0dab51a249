# A rolled-back agent misreads the history that a move or a purge retains

**Found by** a model that tested the rollback to 0.4.0 on real processes.

**Symptom.** A customer left and returned, and the agent was rolled back while the first move was `erasing`. It served the earlier stay to exports and seeds,
and then erased the customer's only backup for that move's statement.

**Cause.** The agent stored a `PendingPurge` and the history before it at every feature level. Release 0.4.0 sees the old generation, and takes all chains for one history.

**Fix.** Below level 2, no `PendingPurge` starts: a departure or a purge erases the history when its header is stored. A purge's header then comes only from the feed, together with the
first page of the new snapshot, and never from the request for the statement. The restore of a lost customer, which has a purge's generation without a purge, keeps its history at every level.

**Rejected by reasoning.** Showing 0.4.0 the header from before the event, with a repair request, would keep the whole protection. But the newer header needs a field in the placement,
since the store's index keeps no other, and a seed of 0.4.0 copies unknown fields into the nodes. Any retained history under the new generation would be signed for without an erasure.

**Cost.** Until `upgrade finalize`, a customer is in no backup between a cutover and the destination's snapshot, or during a purge's snapshot of several pages, as with 0.4.0.

**Tests.** `AgentRollbackIT` runs the real 0.4.0, and `RepositoryBeforeFinalizeTest` checks the stored headers. All three tests fail without the fix.

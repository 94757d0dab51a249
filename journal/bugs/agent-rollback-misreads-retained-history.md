# A rolled-back agent misreads the history that a move or a purge retains

**Found by** a model that tested the rollback to 0.4.0 on real processes.

**Symptom.** A customer left and returned, and the agent was rolled back while the first move was `erasing`. It served the earlier stay to exports and seeds,
and then erased the customer's only backup for that move's statement.

**Cause.** The agent stored a `PendingPurge` and the history before it at every feature level. Release 0.4.0 sees the old generation, and takes all chains for one history.
It also never read a purged customer again before its next write, and its seed had the purge with the old values.

**Fix.** Below level 2, a departure erases the history at once. A purge keeps it at every level, in a form that 0.4.0 reads as a state from before the purge:

- The stored placement omits the purge and its generation. A seed by 0.4.0 therefore loses that purge, like one by this release, and never reports it as `done`.
- Below level 2, the stored position lists the customer for a repair, so 0.4.0 fetches its header and a snapshot at its start, and then signs.
- Such a seed copies the unknown field to the nodes. It names its header's incarnation, and is ignored in any other.

**Failed attempt.** Gating purges too brought back [their loss](purge-erases-only-backup.md): 11 of 14 seeds that combined all features at level 1 failed `BACKUP`.

**Rejected by reasoning.** Showing 0.4.0 the header from before a departure would make it export a resident's outdated state. With the tombstone and the old generation, its seed would make it sign without an erasure.

**Cost.** Until `upgrade finalize`, a customer is in no backup between a cutover and the destination's snapshot, as with 0.4.0.

**Tests.** `AgentRollbackIT` runs the real 0.4.0 after a return, and `RepositoryBeforeFinalizeTest` checks the stored headers and the position. All three tests fail without the fix.

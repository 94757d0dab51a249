# A recovery applied a discarded cutover, and destroyed the only copy

**Found by** a model that recorded histories on real processes.

**Symptom.** An isolated leader in eu logged the cutovers of moves to us. Its successor aborted the moves, and us erased its
copies. The other two regions then lost their disks. `region recover` removed the records from the intact disk, and listed
the customers as lost: 4 of 8 in our run, and 0 of 7 with the fix.

**Cause.** The recovery commits the whole elected log. The reconciliation learns of the abort only after the cutover has cleared the records.

**Fix.** The first leader of a recovery replaces each cutover above its commit index by a scrubbed change, unless the customer
has a later entry (`DeferredCutovers`). Other entries stay. If a second voter has logged the cutover, it was committed: that
voter applies it, and the leader merges the tombstone. Otherwise a gap repair keeps the frozen customer, who is
reconciled like one in an older copy, except that a prepared copy of the same version suffices to commit the move.

The replacement is a second log record with the same index and term. No repair is proposed until it is durable, or a replay would clear the
records. A learner, or a replica in a joint membership, defers its own cutovers when it starts the incarnation, since its entry proves no commit.

| Rejected | Why |
|---|---|
| Every participant defers | Built first. A recovery that had lost nothing then replaced a committed cutover (`ONE_HOME` in 1 of 600 seeds). |
| Truncate the log at the cutover | By reasoning: it may be committed, and followed by acknowledged writes of other customers. |
| Ask the destination before the election | By reasoning: only a leader answers, so two recoveries would wait for each other. |

**Other changes that clear records.** An erasure and a `customer restore` are commands with an unknown outcome, which are documented to take effect.
A destination's abort follows its source's committed decision, and a first chunk replaces only a copy that its source has given up. The
grant of a claim has no records to clear.

**Test.** `UncommittedCutoverRecoveryTest`. Its two tests with an abort failed before the fix. No test covers a learner that loses the election, or the wait
for the sync. The fix missed [a learner that wins](recovery-by-learner-applies-discarded-cutover.md).

**Cost.** The first leader reads its uncommitted entries once more. If only one disk has a committed cutover, its records stay until the
reconciliation, and the node logs that it closes a gap.

**A false alarm of the simulator.** Seed 3728 of `a2dbf644` committed a cutover on two disks, replaced one of them, and distrusted the others. The recovery deferred that
cutover as designed, and `ONE_HOME` reported two headers with one sequence number. The check now skips exactly that frozen header, and only if a disk has lost state since
the cutover. It still counts the move as committed, so a source that served the customer again would fail. `repeatsCommittedCutoverThatOnlyOneDiskStillHas` has the script.

**The repair counted a deferred cutover as a loss.** Seeds 6404 and 6972 of `ff635e11` showed it in recoveries that had lost nothing. The repair took the cutover's sequence
offset for lost changes, and marked the records as an earlier state if the cutover was detached. `GapRepairTest.deferredCutoverIsNoLostChange` covers both.

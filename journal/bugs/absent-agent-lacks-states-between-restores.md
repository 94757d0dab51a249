# An absent agent lacks the states between two restores of a group

**Found by** a model that tested the [restore of groups](interrupted-restore-halves-transfer.md). Before that change, only restores of several parts had this bug.

**Symptom.** An agent was paused during two restores of the same customers. It then refused every time between them, and named the gap. It returned no wrong state.

**Cause.** The first restore ends with a snapshot. An agent that reads it late needs the replaced records of every later change, and a change of a quarantined customer has no journal record.

**Fix.** At feature level 2, in a jurisdiction with an agent, the leader adds a `RestoreStep` to each change of such a restore: its mutations, and the time of its predecessor. It expires with the journal, and moves and purges omit it.
If one window has all steps, the feed sends them to a backup as one change, with their replaced records if the customer awaits a snapshot. The chain continues, and lists the unfinished period as a gap.
The predecessors' times prove that no change is missing. Otherwise the agent takes a snapshot as before. Replicas apply nothing differently, and other readers of the feed still get a snapshot.

**Cost.** The log and the store have each value of such a restore twice, up to 4 MiB per customer. The agent saves a snapshot. The effect on speed was not measured.

**Tests.** `RestoreConsistencyTest.absentAgentKeepsStatesBetweenTwoGroupRestores` failed before. `AbsentAgentRestoreTest` has the gap, a purge in place of the first restore, the limit and the erasure of the steps. It also checks that no step or gap is stored before `upgrade finalize`.

**Second fix.** After one large or unfinished restore, the snapshot ended the chain's exact times at the last write, however long before the restore that was. The first step has the times of the restore and of its
predecessor, and a restore starts without an open transaction. So the feed now sends a backup an empty change just before the restore, which makes the times up to it exact. A first part that is too large
gets a step with only those times. No later step follows it, so release 0.5.0 never joins it. `hasExactStateBetweenWriteAndLargeRestore` and `hasExactStateBeforeRestoreThatAgentReadsUnfinished` failed before.

**Open.** The gap remains if neither restore reaches the agent as one change: it exceeds 4 MiB, replaces all records, or spans the end of a window.
A step cannot be larger, since it shares an entry of 8 MiB with its change. These tests of `AbsentAgentRestoreTest` are expected to fail. A model that wrote them found the last case, which needs only one restore; no fix was tried for it.

| Case | Tests |
|---|---|
| Two large restores, or a purge or an arrival before one | `hasStateBetweenTwoLargeRestores`, `hasStateBetweenPurgeAndLargeRestore`, `hasStateBetweenArrivalAndLargeRestore` |
| Two restores that each span the end of a window | `hasStateBetweenTwoRestoresThatAgentReadsUnfinished` |
| A restore that replaces all records. It removes the journal too, so the agent misses even an ordinary write before it. | `hasStateBetweenTwoRestoresThatReplaceAllRecords`, `hasStateBetweenWriteAndRestoreThatReplacesAllRecords` |

| Other attempt | Result |
|---|---|
| `JournalWriter` journals the parts of an unfinished restore as ordinary changes, so no snapshot follows | Built and undone. `servesNoHalfTransferAfterInterruptedCommand` fails: the audit recognizes an unfinished restore by the end of the chain. |
| A restore waits until every agent has the previous snapshot | Not built. A dead agent would block restores. |
| The replaced records of all later changes fill the first snapshot | Not built. They exist only while the leader remembers the customer, and have the same limit. |

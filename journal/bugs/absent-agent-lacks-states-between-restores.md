# An absent agent lacks the states between two restores of a group

**Found by** a model that tested the [restore of groups](interrupted-restore-halves-transfer.md). Before that change, only restores of several parts had this bug.

**Symptom.** An agent was paused during two restores of the same customers. It then refused every time between them, and named the gap. It returned no wrong state.

**Cause.** The first restore ends with a snapshot. An agent that reads it late needs the replaced records of every later change, and a change of a quarantined customer has no journal record.

**Open.** `RestoreConsistencyTest.absentAgentKeepsStatesBetweenTwoGroupRestores` is expected to fail. The restore of groups stays, because the bug that it fixes served half of a transfer.

| Attempt | Result |
|---|---|
| `JournalWriter` journals the parts of an unfinished restore as ordinary changes, so no snapshot follows | Built and undone. That test passes, but `servesNoHalfTransferAfterInterruptedCommand` fails: the audit accepts a repeat for only the restored customer. By the code, it recognizes an unfinished restore by the gap in the chain. |
| A restore waits until every agent has the previous snapshot | Not built. A dead agent would block restores. |
| The replaced records of the second restore, and of all later changes, fill the first snapshot | Not built, and the most promising. The leader must add them for a quarantined customer, the feed must send them across the break, and `CustomerUpdate.fillSnapshot` must fill earlier chains. That needs a gated format, and proof that no change lacks them: a mistake would turn a named gap into missing records. |

# An absent agent lacks the states between two restores of a group

**Found by** a model that tested the [restore of groups](interrupted-restore-halves-transfer.md). Before that change, only restores of several parts had this bug.

**Symptom.** An agent was paused during two restores of the same customers. It then refused every time between them, and named the gap. It returned no wrong state.

**Cause.** The first restore ends with a snapshot. An agent that reads it late needs the replaced records of every later change, and a change of a quarantined customer has no journal record.

**Open.** `RestoreConsistencyTest.absentAgentKeepsStatesBetweenTwoGroupRestores` is expected to fail. No fix was tried. One would journal the parts of an unfinished restore for agents only.
Replicas derive the journal, so that needs a gated field in the change. The restore of groups stays, because the bug that it fixes served half of a transfer.

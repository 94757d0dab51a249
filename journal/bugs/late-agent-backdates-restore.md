# An agent that read two restores late gave the second one to the states between them

**Found by** a model that read the feed's code for [another fix](absent-agent-lacks-states-between-restores.md). It was shown in the simulator only.

**Symptom.** The state between two restores had the right records, but its list of restores called a write undone that only the second one undid. After a late snapshot, that state had no list at all.
By the code, a seed of that time would answer the repeat of an applied write with `write_undone`, or replay an undone one.

**Cause.** The journal names a system record, and the feed sends its present value.

**Fix.** The agent stores the list without the restores after the event's version. States that it has stored before keep their list.

**Test.** Both cases of `AbsentAgentRestoreTest.stateBetweenRestoresHasOnlyTheEarlierOne` failed before.

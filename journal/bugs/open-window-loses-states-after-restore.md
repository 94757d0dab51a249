# An agent that was catching up lost the states after a group restore

**Found by** a model that tested [the steps of restores](absent-agent-lacks-states-between-restores.md), which caused it.

**Symptom.** A group restore ran while an agent read a long window. The backup then lacked the customer's states from that window's end to the next one's.

**Cause.** The open window saw a break after its end and postponed the customer, so the agent closed the chain. The next window sent the restore as a change, which a closed chain cannot use.

**Fix.** If the restore's steps show that it started after the window's end, the window finishes the customer without a postponement.

**Cost.** One more read of those steps.

**Test.** `AbsentAgentRestoreTest.hasStatesAfterRestoreThatFollowsOpenWindow` failed without the fix, in the case of a finished restore.

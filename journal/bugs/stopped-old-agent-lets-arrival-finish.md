# A move finished while the destination's agent of 0.4.0 had stopped

**Found by** a model that tested the upgrade by the manual.

**Symptom.** After `upgrade finalize` had stopped the destination's agent of 0.4.0, a move was `done` in 5 s, and the source's agent erased the history. The customer was in no backup.

**Cause.** A node waits for no agent whose last poll came from 0.4.0, and remembered that until its restart.

**Fix.** `BackupInbox.listCoveringDisks` ignores that flag from level 2 on, at which no such agent runs. The same list serves the unread links and the lookups of forgotten customers.

**Cost.** Such moves wait until the agent is upgraded, as the manual says.

**Test.** `DepartedHistoryTest.awaitsStoppedAgentOfPreviousRelease` failed without the fix. `awaitsNoAgentOfPreviousRelease` ran at level 2, where it asserted the bug, and now runs at level 1.

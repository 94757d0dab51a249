# On full disks, an unresolved transaction used up the log space of erasures

**Found by** a model that tested the core, as a lead in the code. Reproduced in the simulator only, where the script fails the resolves.

**Symptom.** Two minutes after the disks had filled, an erasure was refused, although no client had written.

**Cause.** While a participant cannot be resolved, the decider's cleanup ends with a `Forget` that forgets nothing and only sets the next due time. Each was logged, down to the limit of erasures.

**Fix.** Such a `Forget` stops with the other periodic records, at 20 MiB. One that removes a decision or a fence is admitted as before.

**Cost.** The decider then stays due, so its node repeats the resolves as often as every 100 ms.

**Test.** `FullDiskCleanupTest.unresolvedDecisionLeavesLogSpaceForErasure` failed without the fix.

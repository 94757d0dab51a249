# Slow syncs made leaders step down

**Found by** a model that tested the core, on real processes.

**Symptom.** With one region down and flushes of 550 ms, leaders kept stepping down, and 696 of 1,296 reads failed.

**Cause.** The [earlier fix](bug-slow-syncs-prevent-elections.md) left the commit timeout at 2 s. The next leader needs the same two disks.

**Fix.** A leader waits at least twice the sum of its own and a follower's sync time for a commit. A single sync of over 2 s still counts as a stalled disk.

**Test.** `SlowDiskTest.leaderWithSlowSyncsKeepsItsGroupsUnderLoad`. Only its slowest case failed without the fix.

**Cost.** On slow disks, a leader that cannot commit keeps its groups for up to 8 s.

**Open.** In one run on real processes with the fix, no read failed for 24 s. Then one node counted stalls, and 1,440 of 8,437 reads failed in all.
We infer that its syncs queued behind other flushes. A stalled leader steps down even if no other replica can lead. No fix was tried, for lack of time.
`survivorsServeReadsWhileSyncsExceedTheStallTime` is expected to fail.

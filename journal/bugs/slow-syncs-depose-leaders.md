# Slow syncs made leaders step down

**Found by** a model that tested the core, on real processes.

**Symptom.** With one region down and flushes of 550 ms, leaders kept stepping down, and 696 of 1,296 reads failed.

**Cause.** The [earlier fix](slow-syncs-prevent-elections.md) left the commit timeout at 2 s. The next leader needs the same two disks.

**Fix.** A leader waits at least twice the sum of its own and a follower's sync time for a commit. A single sync of over 2 s still counts as a stalled disk.

**Test.** `SlowDiskTest.leaderWithSlowSyncsKeepsItsGroupsUnderLoad`. Only its slowest case failed without the fix.

**Cost.** On slow disks, a leader that cannot commit keeps its groups for up to 8 s.

## Syncs above 2 s

In one run on real processes with that fix, no read failed for 24 s. Then one node counted stalls, and 1,440 of 8,437 reads failed in all.

**Cause.** A leader with a stalled log stepped down even if no other replica could be elected without its vote. If the only follower's log
stalled, the commit timeout did the same.

**Fix.** A follower reports whether the voters that it reaches are a quorum without the leader. If they are not, the leader keeps its group
while its log is stalled or no other voter is healthy, and it makes no transfer while stalled. Its lease needs no disk. The leader's own
view would not do, because the follower may reach a region that the leader does not.

**Test.** In `SlowDiskTest`, `survivorsServeReadsWhileSyncsExceedTheStallTime` and `stalledLeaderStepsDownWhenItsFollowerReachesTheThirdRegion`
failed without the fix, and so did an earlier form of `survivorsServeReadsWhileOneOfTheirDisksHangs`. On real processes with one region down and flushes of
1,100 ms for 45 s, 120 of 272 reads failed before, and none of 2,633 after. That was one run each.

**Cost.** Writes to such a leader end with `outcome_unknown`, where they were `unavailable`: 61 and 0 in that run, against 13 and 107.
A customer with an uncommitted re-home cannot be read until the commit. One field in claim replies.
Those writes could exhaust the heap, so they are [refused again](stalled-leader-exhausts-heap.md).

**Open.** A replica with a stalled log neither campaigns nor grants a pre-vote. If syncs keep exceeding 2 s, the groups that the lost region
led get no leader. No fix was tried: a vote waits for those syncs, so its timeout would have to grow without a bound.
`survivorsElectLeadersWhileSyncsExceedTheStallTime` is expected to fail.

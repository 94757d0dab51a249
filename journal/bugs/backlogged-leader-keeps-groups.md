# A leader with slow checkpoints refused writes and kept its groups

**Found by** a model that tested real processes with one slow disk.

**Symptom.** Writes of that home failed as `overloaded`, although two regions were healthy.

**Cause.** `WriteExecutor.checkAdmission` refuses writes while `ShardHealth.isBacklogged`. `isHealthy` ignores that, so no transfer started.

**Fix.** Heartbeat replies say whether a shard has been backlogged for 2 s in total, and whether it has stayed below two checkpoint sizes
for 30 s. A leader with the first condition transfers a group if both other voters have the second. One is not enough, because a
backlogged follower refuses contents too. The home takes its groups back 10 s after its lag has ended, or earlier if their leader is as slow.

**Rejected.** Adding the backlog to `isHealthy`, on paper: under general overload, each shard would take all groups whenever its checkpoint ends.
A first version also counted the writes of hot customers, which are refused at two checkpoint sizes. In the simulator their shard reached three all the same.

**Test.** In `StoreBacklogTest`, `otherRegionsServeWritesOfBackloggedHome` and `groupsReturnOnlyAfterTheBacklogHasEnded` failed without the fix.
`overloadCausesNoHandoverForLoad` has two or three slow replicas. In five such cases of 100 s, the counts of handovers, elections and served
operations were the same with and without the first version. Three real processes that were all backlogged made no handover in 50 s.
The transfer itself ran only in the simulator: in two runs on real processes with one slow device, its log stalled first.

**Cost.** Writes are refused for 2 s before the transfer, and for longer if another replica has lagged in the last 30 s. A node that was
backlogged during its catch-up gets its groups later. Two fields in heartbeat replies.

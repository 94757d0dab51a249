# Slow loads on all replicas left groups without a leader

**Found by** a model that read the code.

**Symptom.** In the simulator, with slow loads on all three replicas, 13 of 21 groups had no leader. Even requests that need no load then fail.

**Cause.** A store whose loads made no progress for 2 s counted like a stalled log. Its shard stepped down, and neither campaigned nor granted a pre-vote.

**Fix.** Such a shard only reports itself as unhealthy, so it hands its groups over if a healthy replica exists.

**Test.** `HungDiskTest.leadersStayWhileTheLoadsOfAllReplicasAreSlow`. `leaderWhoseLoadsHangStepsDown` still passes.

**Cost.** `disk_stalls` counts such a stall once per shard, not once per group.

# A follower with stalled checkpoints deposes the only possible leader

**Found by** a model that tested stalled disks on real processes.

**Symptom.** One region was down and the checkpoints of a second hung. The third kept stepping down and being elected again, and 12% of the reads failed.

**Cause.** A follower with too many unsaved changes refuses contents, but reports itself as healthy. The leader
[stayed](slow-syncs-depose-leaders.md) only if no other voter was healthy, so its commit timeout expired.

**Fix.** A shard that has been backlogged for 1 s without a break [reports a stall](stalled-follower-exhausts-heap.md), so its leader stays
and refuses new writes. `has_slow_checkpoints` would not do: it starts no earlier than the commit timeout, and outlasts the backlog by 10 s.
The backlog of a full disk is not reported, so that erasures are still admitted.

**Test.** `StoreBacklogTest.leaderKeepsItsGroupsWhileItsOnlyFollowerIsBacklogged` failed without the fix. On real processes, 20 s had 264 elections and
216 failed reads of 2,001 before, and none of either after. That was one run each.

**Cost.** Re-homes and erasures are refused during such a backlog too, although they have no contents.

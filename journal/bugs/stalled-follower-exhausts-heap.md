# Idle groups admit writes that a stalled follower cannot commit

**Found by** a model that tested stalled disks on real processes, after the fix in [stalled-leader-exhausts-heap.md](stalled-leader-exhausts-heap.md).

**Symptom.** One region was down and the disk of a second hung. With 192 groups, heaps of 1 GiB and 8 writes/s of 4 MB, the healthy node
exited with `OutOfMemoryError` in two of three runs.

**Cause.** A leader inferred a follower's stall from 2 s without a commit in its own group. Each idle group therefore admitted 2 s of writes,
however old the stall was.

**Fix.** A shard reports the stall in its heartbeat replies. A leader refuses new writes while every quorum needs such a follower.
The existing `healthy` would not do: a voter with a full disk is unhealthy, and still commits erasures.

**Test.** `StalledQuorumTest.idleGroupRefusesWritesOnceItsFollowersHaveStalled` failed without the fix, also with two stalled followers.
On real processes, the live heaps after 100 s were 846 and 835 MiB before, and 250 and 284 MiB in two runs after (154 and 152 MiB without a stall).
No read failed in one of those. The other shared its CPUs with the simulator, and a quarter of its reads failed from 40 s on until the stall ended.
We infer that a shard lost its leases, after which [no leader can be elected](slow-syncs-depose-leaders.md) during the stall.

**Cost.** One field in heartbeat replies. The writes of the 2 s before a shard notices its stall are still retained.

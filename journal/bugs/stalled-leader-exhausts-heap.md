# A leader that stays during a disk stall exhausts the heap

**Found by** a model that tested the fix in [slow-syncs-depose-leaders.md](slow-syncs-depose-leaders.md) on real processes. No release has the bug.

**Symptom.** One region was down, the disk of a survivor hung, and a user kept writing values of 200,000 bytes. With heaps of 768 MiB, a node
exited with `OutOfMemoryError` after about 100 s. In one of two runs, that was the node with the healthy disk.

**Cause.** A leader whose followers have no quorum without it keeps its group during a stall, and it went on admitting writes.
Uncommitted entries are limited to 16 MiB per group, but a node has 72 groups by default. Stepping down had been the effective limit.

**Fix.** Such a leader refuses new writes as `unavailable` while its own log is stalled, or once it has committed nothing for 2 s.
It still serves reads and replays. It also starts no automatic re-home, for whose commit the customer's reads would wait.
Refusing whenever no other voter is healthy would be too wide: a voter with a full disk is unhealthy, and still commits erasures.

**Test.** In `SlowDiskTest`, `leaderRefusesNewWritesWhileARequiredLogHangs` and `stalledLeaderStartsNoAutomaticRehome` failed without the fix.
On real processes, the heaps stayed level for 120 s in three cases: the disk of either survivor hung, or one disk hung while the link between
the other two regions was cut. In a run that recorded the counters, the nodes accepted no more writes after the first seconds.

**Cost.** A stalled leader refuses writes even if its two followers, which cannot reach each other, could commit them. Many writes through the
HTTP gateway still ended with `outcome_unknown`. We infer that a retry was in flight at their deadline, since the CPUs were saturated.

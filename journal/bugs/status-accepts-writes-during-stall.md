# `status` reports `accepts_writes` while a stalled disk blocks every write

**Found by** a model that tested stalled disks on real processes.

**Symptom.** One region was down and the log of a second hung. Every write was refused, but `status` showed `yes` under `SERVING`.

**Cause.** `accepts_writes` needed only leaders and free space. Since [leaders stay during a stall](slow-syncs-depose-leaders.md), both hold.

**Fix.** A leader's group status has the flag by which it refuses writes. `accepts_writes` is false if any group of customers has it.

**Test.** `StalledQuorumTest.statusReportsRefusedWritesUntilTheStallEnds` failed without the fix. On real processes, `status` now shows `READS ONLY`.

**Cost.** One field in the group status. The stalled node is still listed as `catching_up`.

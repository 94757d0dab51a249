# On full disks, expiry used up the log space of erasures

**Found by** a model that tested the fixes of the request path.

**Symptom.** Another file filled the volumes, and 140,800 small records expired. The sweeper deleted most, which freed nothing, and every erasure was then refused.

**Cause.** [An earlier fix](full-disks-keep-locks-and-expired-records.md) admitted the sweeper down to the same 12 MiB of preallocated log as an erasure.

**Fix.** The sweeper has its own `LogPriority`, which stops at 16 MiB. It shares its level in heartbeats with `PERIODIC`, for which no release checks a peer, so it needs no gate.

**Cost.** The sweeper deletes fewer records on full disks, and can halve the 8 MiB that erasures had in 0.4.0.

**Open.** As in 0.4.0, a request that reads expired records deletes them down to the reserve. A higher threshold would make those reads fail earlier.

**Test.** `FullDiskCleanupTest.expiryLeavesLogSpaceForErasure` failed without the fix.

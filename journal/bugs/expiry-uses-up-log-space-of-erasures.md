# On full disks, expiry used up the log space of erasures

**Found by** a model that tested the fixes of the request path.

**Symptom.** Another file filled the volumes, and 140,800 small records expired. The sweeper deleted most, which freed nothing, and every erasure was then refused.

**Cause.** [An earlier fix](full-disks-keep-locks-and-expired-records.md) admitted the sweeper down to the same 12 MiB of preallocated log as an erasure.

**Fix.** The sweeper has its own `LogPriority`, which stops at 16 MiB. It shares its level in heartbeats with `PERIODIC`, for which no release checks a peer, so it needs no gate.

**Cost.** The sweeper deletes fewer records on full disks, and can halve the 8 MiB that erasures had in 0.4.0.

**Reads.** A request that read expired records still deleted them down to the reserve, as in 0.4.0. That now stops at 14 MiB, so such reads fail earlier. An optional
field of heartbeat replies reports it.

**Tests.** In `FullDiskCleanupTest`, `expiryLeavesLogSpaceForErasure` and `readsOfExpiredRecordsLeaveLogSpaceForErasure` failed without their fixes.

# Repeats of stalled writes use up the memory for reads

**Found by** a model that tested stalled disks on real processes. No release has the bug.

**Symptom.** One region was down and the log of a second hung. An application repeated 2,000 pending writes of 8 KB with their
idempotency keys. After about 20 s, reads failed.

**Cause.** The repeat of an uncommitted write waits for that commit, and counts against its user's memory meanwhile. A leader used to step down
after 2 s, which answered them all. Since [it stays](slow-syncs-depose-leaders.md), nothing bounded them.

**Fix.** A leader that refuses writes for a stall answers such a repeat at once with `outcome_unknown`. It is not `unavailable`, because the
first attempt can still commit.

**Test.** `StalledQuorumTest.repeatOfPendingWriteIsNotRetained` failed without the fix. On real processes, 458 reads failed in a stall of 60 s
before, and none after. Each of the 7,447 acknowledged writes was then applied once, and none of the 771 refused ones. That was one run each.

**Cost.** A client resends the repeat with its backoff until its timeout, as it does a refused write.

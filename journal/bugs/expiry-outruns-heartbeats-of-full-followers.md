# Expiry outran the heartbeats of full followers

**Found by** a model that checked whether deletions of long keys can use up the log's reserve, in the simulator with the log's real sizes.

**Symptom.** Both followers were full and the leader was not. After 20,000 records with keys of 470 bytes had expired, erasures were refused.

**Cause.** The leader checks its own log before each change, but learns of a follower's [limit](expiry-uses-up-log-space-of-erasures.md) only from heartbeats. Meanwhile the sweeper
proposed up to 128 changes of 60 KB each, and the limits of the sweeper and of erasures are 4 MiB apart.

**Fix.** While a group admits no contents, a shard's sweeper proposes about 128 KiB of deletions per 100 ms, and its requests as much.

**Cost.** On full disks, a shard deletes about 1,300 records with the longest keys per second.

**Test.** `FullDiskCleanupTest.expiryOfLongKeysLeavesLogSpaceForErasure` fails without the fix. With three full nodes, the erasure succeeded without it too.

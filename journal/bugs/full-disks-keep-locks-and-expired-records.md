# Full disks kept customers locked, and expired records stored

**Found by** a model that tested transactions, and one that followed up its leads.

**Symptom.** The volumes filled under load. The customers of open transactions could not be read until there was space. In another run, records with a time to live
had filled the volumes, and stayed after their deadlines.

**Cause.** A resolve stopped with new erasures, at 12 MiB of preallocated log, while prepares continued down to 8 MiB. The sweeper needed as much space as a put.

**Fix.** The sweeper is admitted like an erasure ([later, less far](expiry-uses-up-log-space-of-erasures.md)). On real volumes, all 1,068 records were then deleted, and writes resumed. An inquiry from a node, an abort, and the commit of
a part of up to 2 KiB may use half of the log's reserve. That needs level 2, because a follower of 0.4.0 would refuse the entry and block its group.

**Cost.** Those steps share their space with revocations. Some thousands of open intents can use it up.

**Large parts.** With six callers whose transactions had 8 parts of 1 MB, 6 of 48 customers still stayed locked. Such a load has more in flight than the 16 MiB that
a log preallocates, and the commit of a part writes its bytes again. At level 2 an intent now states its size, and every replica preallocates that much for the commit.
`LargePartLimiter` keeps the parts in flight within the headroom, since a refused entry blocks the resolves behind it. The same load then left no lock in three rounds.

Committing an intent by reference was rejected: replicas with a gap, backlogs and the feed all need the mutations in the entry.

**Cost.** `Intent.reserved_bytes`. A shard proposes about 2 MiB of large parts per commit. They are refused from 20 MiB of preallocated log on.

**Open.** Ordinary writes have no such limit, so more than the headroom of them can take that space. Three leaders with one write of 8 MiB each exceed it, so a limit
per leader is not enough. It needs credit from each follower, which was not built.

**Tests.** `FullDiskCleanupTest`. `releasesLockOfLargeCommittedPart` failed without the fix, and `releasesLockAfterWriteThatExceedsLogHeadroom` is expected to fail.

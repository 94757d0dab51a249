# Erasures beside bulk work

## Problem

A move is `done` after 2.7 s, but at full size its p99 was 20 to 191 s. The first guess was that a saturated shard starves its purges. The counters of a run with
60 shards in `eu` refuted it: shards with a backlog for 80% of the time still purged as often as the others. Every gap of 15 s or more had one of two causes.

| Gap | Cause |
|---|---|
| 15 to 60 s after a replica had left the shard | Its whole partition went into the shard's only running purge. The partition's own moves also waited for the release of that replica. |
| 20 to 28 s after a restart | The log had more than 500,000 customers, which the start did not list. The first purge then waited for a checkpoint and for the erasure of the whole log. |

## Ranges in the store

| Option | Verdict |
|---|---|
| Shorter rounds of the same purge | Rejected. A round excludes all other jobs, and rewrites pages all over the store, so short ones multiply the writes. |
| Leave the range to the cleaner | Rejected. It would rewrite the live five sixths of every segment too. |
| Long rounds of short steps, between which all other jobs run | Chosen. A step dirties about 1 MiB of pages in at most four segments. |

A purge takes dead extents out of the index, which is why nothing may run beside it: the cleaner could reuse their file without noticing them. The range eraser leaves them
listed until they are zero, and identifies them by segment, not by slot. That costs a third visit of each customer. In return, a purge can erase a customer
of the range without waiting for the round. A restart resumes the range as deferred work too.

## Statements of a replica that has left

Such a replica gets no entries, so it cannot apply the decision. While it is still open, it copies the tombstone like any lagging replica. Once its
successor has confirmed and its erasure is durable in the log, it never serves or stores the customer again, so it erases all generations and signs without a tombstone. A
retention purge has no tombstone to copy, and waits for that point.

The request and the statement are the existing ones, and 0.5.0 ignores the request, so nothing is gated. Two hazards appeared in review. A cached statement must name its replica, or it
would also answer for a later one on the same disk. And a new replica must not open during such an erasure, which would zero its log entries.

## Measurements

One shard per node with 1.5 M customers, 20,000 operations/s and 30 moves/s, while a node is drained onto a new one. Ten CPUs, one run each, on a machine with other load.

| Build | Time to `done`, p99; longest, s |
|---|---|
| 0.5.0 | 62 |
| Deferred ranges, and statements of departed replicas | 5.8; 6.8, and 5.9; 8.1 |
| The leader also asks a new holder at once | 4.7; 9.6 |
| A repeated request keeps a waiting job, and a range is removed only once | 4.5; 6.6 |
| Without a drain, 0.5.0 | 2.7 |

After the first step, the drained node signed as fast as the others, and the whole tail was the new node. The leader asked it only with its next repeat, 2.5 s later, and it
then needs a residence window of its own. Polling each move for new holders would have cost too much with thousands of erasures in flight, so a change of the holders wakes them.

What remains is the time until a new replica has the tombstone, up to 2.3 s: it opens only after a checkpoint, and its request queues behind one of the merge. A replica that
has never been trusted has confirmed no residence, and could skip the window. That was not built.

The first planted bugs were not caught: with one customer, the partition's own erasure ended within the residence window and hid them. The test now has 100 customers per partition and a slow store.

## Longer intervals between purges

A purge could start 1.7 s after the previous one instead of 0.9 s, and still end within the residence window. Six nodes ran 1,500 operations/s and 4 moves/s, once with each interval.

| Interval, s | Log commits, KB/s | Log erasure and maintenance, KB/s | Store, KB/s | Time to `done`, p99, s |
|---|---|---|---|---|
| 0.9 | 2,807 | 1,451 | 1,673 | 3.3 |
| 1.7 | 2,824 | 1,344 | 4,435 | 3.4 |

The store's figures prove nothing: they probably differ by whether the 50 s of a run held a checkpoint. In the log, nearly each erased entry has a block of its own, so more customers per purge share almost
nothing. The saving was 2% of the bytes, and a slow purge would have had 0.8 s less slack. The interval stays.

## The first purge after a start

The start kept the log's owners in a hash set of objects, hence the limit. They now take 20 bytes each, without deduplication, and the limit is 4 million entries. The gain
was not measured at full size. A first purge still waits after damage, and for truncated segments that the previous process had retained.

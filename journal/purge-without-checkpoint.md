# Purges without checkpoints

## Problem

A purge was a whole checkpoint plus a roll and zeroing of the log. With any moves at all, each shard did that every 0.9 s,
so almost every write got a run and a descriptor of its own on three replicas. Pending changes were about twelve objects
per write, which G1 copied and tracked.

## Design

| Choice | Alternative (reasoned about, not built) | Why |
|---|---|---|
| Zero the contents inside durable log frames, and recompute the sector checksums. | A checksum per record instead of per sector. | Sector checksums tell a torn tail from corruption. A rewritten sector is valid in either version, so no crash looks like damage. It needs atomic sectors, as the store's eraser already did. |
| The store's tombstone is the durable intent. | An intent record in the log. | The first purge after a start truncates the log anyway, so nothing has to be resumed. |
| Log each entry twice: scrubbed, then whole and erasable. | Zero the tail of one encoding. | Protobuf merges the parts, so replay and the audit did not change. It costs a second copy of the header. |
| One pooled page per changed customer, named by an integer. | An arena per checkpoint. | A page can be zeroed and reused by itself, and a lookup touches one array. |
| Header counters in the index entry, other fields in a shared template. | The cache of header objects. | A write stores no reference, and a follower reads no descriptor to apply. It costs index memory. |

## Measurements

The `bank` mix at a fixed 40,000 operations/s, with 100,000 customers, 97% of them in `eu`, and 10 moves/s. Nine nodes
with G1 shared six cores of a virtual machine. Times are µs per operation on the three `eu` nodes.

| Alternating | Before | After both changes |
|---|---|---|
| Store thread | 9.2, 8.9, 9.1 | 3.9, 4.2, 3.9 |
| Log maintenance | 0.3 each | 1.0, 1.3, 1.2 |
| Collector threads | 9.6, 8.0, 8.2 | 5.3, 6.0, 5.6 |
| All threads | 54, 56, 58 | 61, 58, 58 |
| Device writes, MB/s | 83, 80, 82 | 65, 66, 63 |
| Read p99.9, ms | 475, 436, 414 | 379, 1,098, 893 |
| CPU time that the host took | 32%, 27%, 25% | 7%, 19%, 17% |

**The total did not fall.** The cores were nearly saturated, and the shards and commit threads used the freed time for
smaller batches. We did not measure the highest rate, which would show whether the saving is real. The tail was worse in two
of three pairs. A likely cause is that all three replicas now write 64 MiB at the same moment on the same cores; staggering
them was not tried. The builds also differ by a few unrelated commits.

Each change by itself, one run each, on a quieter host:

| | Store thread | Collector threads | Median pause | MB/s |
|---|---|---|---|---|
| Before | 7.7 | 8.3 | 13 ms | 90 |
| Purges without checkpoints | 4.3 | 11.8 | 22 ms | 70 |
| Also pages, templates and the packed cache | 4.5 | 5.1 | 12 ms | 77 |
| Also `-XX:MaxTenuringThreshold=1` | 3.6 | 3.5 | 12 ms | 61 |

In the store's own benchmark, a purge under load fell from about 200 ms to 30-33 ms.

## What went wrong

- **The first change alone made pauses worse**, since pending changes then lived for a whole checkpoint.
- **G1's pauses did not fall to a few ms.** A young collection copied only 2 MB, but 60% of the pauses were mixed ones:
  marking started again and again at 30% occupancy. The default collector became ZGC, so we stopped there.
- **The index grew.** Without compressed pointers an entry is 128 B, and the index takes 180 to 241 B per customer. It was
  168 to 191 B with G1 and without headers. A store of 2 M customers opened in 7.5 s, against 3.1-3.4 s on another host with G1.
- **Two kinds of torn remains.** `SegmentStoreCrashTest` failed on one of its four seeds, and with 59 seeds the old code
  failed on 13. A crash could leave a partly zeroed extent of the present generation, or rows after the end of a manifest,
  and an audit reports both. Recovery now clears them, and all 59 seeds pass.
- **Padding remains.** Each commit takes at least 4 KiB, written once as data and once as zeros.

## Large values

Half reads and half overwrites of 60 values of 4 MiB, with 12 outstanding, wrote 65 MB to the device per write.

| Build | Operations/s | Write p99 |
|---|---|---|
| Before | 49, 43; 21 on a slower machine | 1.7, 2.9; 5.9 s |
| Three fewer copies, and a checkpoint replaces an overwritten value at once | 39, on a busy host | 2.7 s |
| Also a truncation in steps of one segment | 128, 122, 78; 59 on the slower machine | 0.7, 0.7, 1.2; 1.1 s |

Our first guess, the copies, gained nothing that we could measure. Commits were waiting for log space, and allocation
shared a queue with a truncation of hundreds of MiB. Keeping six spare store segments instead of two would save zero-filling,
but it broke the limit on disk use, and was not committed.

# Merges and rebuilds

## Problem

A merge listed 1,024 customers per round trip, one partition at a time, and ended after 400 ms of silence. A second failure during
a merge stopped writes for over 42 s. A rebuild decoded and encoded every record, and copied 52,000 small customers/s.

## Design

Only the chosen options were built.

| Question | Rejected, by reasoning | Chosen |
|---|---|---|
| What to list | The customers after a commit time. It needs the same scan at the sender, and a damaged store or a recovery has no such time. | The hashes of buckets, in 16 ranges at once. **The comparison still scans both indexes.** |
| Partitions | All at once. Each would end later, and its leaders would retain entries for longer. | Two, overlapping; eight when a quorum waits |
| Another source | Keeping the position. The new leader retains no entries after the old base. | Compare again. What was copied then matches. |
| The protocol for extents | A second one, with its own pauses, erasures and damage | One more form of a chunk in the existing stream |
| Installing extents | Writing them first. A tombstone or a removal could then pass the write. | A layer of the unsaved changes, which is decoded only for a read |
| Extents that are overwritten during the read | Pinning segments, which would delay purges | Compare the customer's addresses afterwards, and else scan |

## Measurements

Each row is one run with heaps of 2 GiB, on a shared machine with a load of 20 to 47 on 32 cores. [The benchmark's layout](#on-20-cores) came later.

`scale-rebuild` ran only with the first row's code, on 9 + 2 cores with a profiler: 142,000 customers/s, without a violation.
The table has 4 M small customers without requests, with three nodes and a profiler on four cores, from listening to the last merge.

| Change | Seconds | Per partition of 670,000, after the first |
|---|---|---|
| Extents, and the pipelined listing (with debug output) | 29.7 | 4.0 to 4.8 |
| Requests in arrays; headers decoded on another thread, with shared placements | 20.0 | 2.4 to 3.1 |
| Copies pause at 8,192 unwritten imports; steps of 2,048 | 19.8 | 2.5 to 3.0 |

The last change cut the young collections from 7.1 to 0.4 s of CPU time. The receiver's loop is the limit, at 3.7 µs per customer: 41% installs, 20% is
its part of the store's steps, 17% reads frames and 11% tracks the merge. The first partition takes up to twice as long, while the new process compiles.

170,000 `bank` customers, a store of 2.0 GB, took 10.7 s in the same setup. The last two partitions took 2.3 s, about 290 MB/s. The loop was 41% busy
and the store's thread 19%, so the limit there was not found.

`scale-second-failure-merge` ran once on four cores, the generator included, with **1 M customers and an absence of 46 s.** A local patch limited backlogs
on disk to 32 MiB, since by their default limit the workload would cause no merge. Writes were out for 4.4 s, without a violation. Six merges needed seven
starts: one changed its source. It has no run with 4 M customers.

A later profile of 4.6 M small customers without requests, on a busy Intel machine, had 16.4 s from listening to the last merge, and 14.8 s of CPU time on the receiver's loop. Three changes followed.
Their gains are the times of the removed calls in that profile, not separate runs.

| Change | Seconds |
|---|---|
| A request notes which copies were installed, so the merge does not look them up again | 0.6 |
| A new partition's index nodes start at the depth of the others | 0.5 |
| Shared placements are recognized by identity | 0.3 |

Copies also waited for every 256 KiB to reach the device. Unless the shard is busy, they now hand over 2 MiB at a time.

With three nodes of one shard on 6 cores, beside three other clusters, and under 30,000 operations/s, `scale-rebuild` reached 160,000 customers/s and `bank-rebuild` 284 MB/s, in one run each. Release 0.3.0 rebuilt 200,000 `bank` customers at
260 MB/s, under 5,000 operations/s on 32 cores. `scale-second-failure-merge` had six merges and an outage of 6.5 s, and failed with 18 elections without a fault.

## On 20 cores

Each row is one run on an idle machine, with default settings, which give three shards per node. None had a violation. The disk writes 1.5 to 1.7 GB/s, and all three nodes share it.

| Workload | Commit | Result | Minimum; target |
|---|---|---|---|
| `scale-rebuild` | `e1fe4c8d` | 460,000 customers/s, and 612,000 with five shards. The receiver's loops were saturated. | 300,000 |
| `bank-rebuild` | `e1fe4c8d` | 671 MB/s | 500; half of the disk's rate, **missed** |
| `scale-second-failure-merge` | `e1fe4c8d` | 13.6 s, [by the log](second-failure.md#log-or-merge) | 8 s |
| The same | `0a797cb9` | 4.0 s, with 18 merges, and without a miss or an election | 8 s; 3 s, **missed** |

So the rebuilds had lacked shards, not code. The following changes came after these runs, and were measured only on 6 cores of a busy machine, with two shards per node.

| Change | Own gain |
|---|---|
| The sender prefetches the index entries of 32 customers | Its loop took 3.1 to 3.7 s per 2 M customers, against 3.9 to 4.4 s, in three alternating pairs of profiled rebuilds. Those reached 208,000, 257,000 and 257,000 customers/s against 196,000, 226,000 and 251,000. |
| The receiver prefetches the entries of a batch, and checks generations and delta bases without a header object | None for a rebuild, whose imports took 4 to 7% longer. In the profile of a merge, the prefetched lookup had been 30% of an import. A merge was not profiled again. |
| One hash per two customers in place of eight | Computed, not measured: if 14% have changed, a reply lists 35% of the customers in place of 72%. A request grows from 1 to 4 B per customer. |
| The customers that a lost second source owed are requested together | `MergeTest` counts the requests. Retries ask for 48 customers per round trip. In one run, the two merges that had started before the second failure ended 1 and 2 s after the last other one of their shard, which we attribute to this. |

With all four, `scale-second-failure-merge` ran once, beside the test suite, and **failed** with an outage of 12.0 s and 29,670 misses, without a violation or an election. The receiver's loops ran for 9.3 s and waited
12.7 s for a core. Without them it had passed on the same cores with 6.5 s, where the loops ran for 11.5 s and waited 3.2 s. They have no run on an idle machine.

| Tried, and not kept | Result |
|---|---|
| Prefetching the imports that a step freezes | That step took 1.1 to 1.2 s in place of 1.0. |
| An urgent checkpoint as soon as a quorum needs the merges, so that the last one has less to write | No gain shown: an outage of 8.9 s, against 6.5 s without it and the first three changes above. The loops waited three times as long for a core in that run, so it decides nothing. |
| No merges of runs between the steps of an import | Their scan of the index took 10% of the loop in a profile, but ran after the rebuild had ended. |

## Wrong guesses

- That the receiver's loop was half idle. The profiler's timer had a resolution of 4 ms, not the 2 ms that we had asked for.
- That the final comparison of replicas would reveal a merge that skips customers. A short search did not, probably since a later write repairs them through a gap.
  The invariant `MERGE` reveals two such planted bugs within 12 seeds.
- That a few seeds would replace extents during their read. Only `ExtentCopyTest` is known to cover that race.

## What remains

- In a profile of 1.2 GB of `bank` customers, the receiver's loop took 3.8 s, half of it in receiving and decrypting frames, and its compilers 7.4 s. The run had 14 cores of steal, so its times on the clock are void.
- An absent customer still passes through a loaded `Customer` and its `Changes`: about 1.7 of the 2.4 µs of background work on the receiver's loop. An open adds an entry without either.
  An import could too, if a load created both objects from the unwritten batch. That is not built.
- A merge scans both indexes, and detecting the second failure takes 0.4 s. Those, and the last checkpoint, are the parts of the outage that do not shrink with the changes.
- Customers above 512 KiB are scanned on the sender's loop.

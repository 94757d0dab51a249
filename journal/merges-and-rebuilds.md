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

Each row is one run with heaps of 2 GiB, on a shared machine with a load of 20 to 47 on 32 cores. **Neither 300,000 customers/s nor 500 MB/s is shown.**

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

On an idle machine and under 30,000 operations/s, `scale-rebuild` reached 160,000 customers/s and `bank-rebuild` 284 MB/s, in one run each. **Both miss their minimums.** Release 0.3.0 rebuilt 200,000 `bank` customers at
260 MB/s, under 5,000 operations/s on 32 cores. `scale-second-failure-merge` had six merges and an outage of 6.5 s, and failed with 18 elections without a fault.

## Wrong guesses

- That the receiver's loop was half idle. The profiler's timer had a resolution of 4 ms, not the 2 ms that we had asked for.
- That the final comparison of replicas would reveal a merge that skips customers. A short search did not, probably since a later write repairs them through a gap.
  The invariant `MERGE` reveals two such planted bugs within 12 seeds.
- That a few seeds would replace extents during their read. Only `ExtentCopyTest` is known to cover that race.

## What remains

- In a profile of 1.2 GB of `bank` customers, the receiver's loop took 3.8 s, half of it in receiving and decrypting frames, and its compilers 7.4 s. The run had 14 cores of steal, so its times on the clock are void.
- Why a rebuild of small customers is slower under requests (160,000/s) than without (280,000/s, on another machine) was not profiled.
- An absent customer still passes through a loaded `Customer` and its `Changes`. Adding its index entry directly would save perhaps a third of the loop's time.
- Customers above 512 KiB are scanned on the sender's loop.

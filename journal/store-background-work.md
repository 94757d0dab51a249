# The record store's background work

## Problem

At 300,000 operations/s, checkpoints, zeroing and cleaning came in bursts that log commits waited behind. A write cost 7.8
to 11 KB at the device, and the store's threads made a quarter of all allocation. The scheduler paced time per shard, and
had shown no gain (`data-path.md`).

## Method

A throwaway program drove one store with the write mix of `bank`: 100,000 customers, a checkpoint every 200,000 writes, and
a purge of 20 customers every 18,000. Figures are per write on one replica, for the last quarter of a run, when cleaning
is at its worst. Each is one run. Bytes repeated within about 5%; CPU time varied by more than the changes below.

## Bytes and allocation

| Cumulative, 3.6 M writes | Written, B | Allocated by the store's thread, B | Its CPU time, µs |
|---|---|---|---|
| Checkpoints of 256 MiB, `fallocate`, reused write buffers, no routine read-back (`065a94b`) | 2,454 | 3,763 | 10.0 |
| Cleaned files are reused without zeroing; the merger leaves small runs to checkpoints (`3c538ba`) | 1,327 | 2,365 | 7.9 |
| Reused read buffers and records; prefetching the change ring (`f795e83`) | 1,350 | 640 | 9.0 |

The changes of the first row were not timed one by one. **The third row gained no CPU time that we could measure.** The
profile is flat afterwards. Its largest item, 22%, is the kernel's first touch of page cache for a store that grows.

| 6 M writes | Written, B | Runs of a customer that is read | Disk use / keys and values |
|---|---|---|---|
| The cleaner copies; 40% dead bytes | 1,890 | 2.28 | 1.78 |
| It merges a small run with the newer ones | 1,548 | 2.16 | 1.75 |
| Also 33% dead bytes (`b34abc6`) | 1,643 | 2.13 | 1.65 |

The last step pays for the larger log, which adds up to 0.25 to the ratio on a node of `bank`.

Overwrites of 4 MiB values reached 79 operations/s, against 104 for `02d99eb`, while the merger rewrote each new value.
Merging it in its checkpoint gave 98.

Not in the product, each against 1,701 B, 2.25 runs and 1.86:

| Variant | Result |
|---|---|
| Victims weighted by age | 1,709 B: no gain. A checkpoint already writes the busiest customers first. |
| A run is merged when the newer ones reach its size, not half of it | 1,102 B, but 2.90 runs, and 1.96 times the live bytes without the log. |
| Separate segments for hot and cold runs | Not built. An open relies on one order of descriptors. |
| One flush for all files of a purge | Not built. No documentation says that `fdatasync` of one file covers another. |

**Wrong guess:** a lower limit on dead bytes at first changed nothing. The cleaner had one turn per checkpoint step, and
each step has a limit on customers, so it fell behind a checkpoint that never paused. It has two turns now.

## What reuse and `fallocate` put at risk

- A reserved block whose data reached the device before its metadata reads as zeros after a crash. So an open no longer
  skips ranges that read as zeros.
- If the device loses a write into a reused file, a stale extent of the same offset and length has valid checksums, and may
  be another customer's. With equal record sizes that would be common. A new extent is moved by 8 bytes in that case.
- A scan could not attribute the rest of a half-overwritten extent, so each write also zeroes that rest.

## Pacing

The rate is a feedback loop on bytes, because no fixed rate suits both a light load and an import. On three nodes at
80,000 operations/s, the busiest 0.1 s of a 5 s window wrote 1.2 to 2.3 times the window's mean outside the catch-up.
Checkpoints for which a catch-up waited ran without pauses at first, and nine nodes then wrote 450 MB/s instead of 220.

## Rolling checkpoints and deferred erasures

A checkpoint saved all changes at once, so a customer stayed unsaved for half a checkpoint size on average, and the store's
writes came in phases. Now the log is marked eight times per checkpoint size, and each checkpoint saves only up to the oldest mark.

`done` of a move sporadically took 5 to 8 s. Purges were serial, and one busy customer with thousands of log entries delayed all
later ones. In a block trace, 9,000 of 21,000 requests a second were the log's erasures. A purge now defers such a customer.

Nine nodes on 32 cores, `bank-steady`, one run each. The changes were measured together, with the
[shared log](shared-log.md) and [delayed syncs](log-commits.md#syncs-that-no-write-waits-for).

| | Before, 300,000/s | After, 500,000/s |
|---|---|---|
| Device bytes per write: whole run; last windows | 5.1; 6.3 KB | 4.4; 5.2 KB in 100 s. 5.0; 5.8 KB in 180 s with a catch-up |
| `done`, p99 | 5.2-5.4 s | 2.9; 3.2 s |

A truncation after a catch-up zeroed and deleted its surplus segments at the checkpoint's rate. That now follows at 8 MiB/s.
It is the suspected cause of a write p99 of 11 to 16 ms for 18 s after a catch-up; we did not confirm that.

## Merge and cleaning policies, again

A model of the store's runs and segments, without I/O, compared policies under rolling checkpoints.

| Policy | Written per write and replica, B | Runs per read |
|---|---|---|
| Victims by gain per work | 1,243 | 2.07 |
| **Weighted by age** | 1,130 | 2.09 |
| Weighted by the square root of age | 1,153 | |
| Age, and separate segments for hot and cold runs | 1,068 | |
| 40% dead bytes | 1,185 | |
| The oldest run is merged when the newer ones reach its size | 989 | 2.34 |
| Every run is | 898 | 2.63 |

Age had gained nothing with whole checkpoints (above). Its gain here is modelled only. The last two rows slow down reads.

## Start

| 2 M customers with dead footer entries | CPU time of the open, s |
|---|---|
| One tree search per footer entry | 9.6, 10.7 |
| A hash table with prefetching, and one sort | 4.4, 4.4 |

A third prefetch stage gained nothing (3.8, 3.7 against 3.6, 3.9, on a quieter machine).

A node with a 497 MB log had run out of a 700 MiB heap. **The first fix passed its tests and did not suffice.** It released
entries while they were applied, and delayed their copy. With real processes, two of three nodes still failed, because
unsaved changes can take almost twice the size of their entries. Now the commit index waits for checkpoints. The whole log
is still read into memory once, and held changes are copied.

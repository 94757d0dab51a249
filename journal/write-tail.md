# Where slow writes wait

## Problem

Full runs of `bank` at 300,000 operations/s had a write p99 of 17 to 34 ms over the floor. Nodes now [time each stage](../docs/monitoring.md#slow-writes).

## The device

In a C program, nine logs committed 20 KiB per millisecond on an idle 32-core virtual machine, with ext4 mounted with `discard`. Each row is one short run.

| Beside the commits | Arrival to durable: p50 / p99 / p99.9, ms |
|---|---|
| Nothing | 0.35 / 0.8 / 1.1 |
| 300 MB/s of overwrites; of new files | 0.43 / 0.9 / 1.2; 0.39 / 0.9 / 1.3 |
| New files in pieces of 64 KiB instead of 256; with direct I/O | 0.42 / 1.0 / 1.6; 0.45 / 1.1 / 1.6 |
| New files, with three overlapping commits per log | 0.41 / 1.2 / 4.3 |
| New files, with `O_DSYNC` commits | 0.52 / 1.4 / 2.2 |
| 600 MB/s of new files | 0.53 / 1.2 / 1.7 |
| 50 MB/s of new files of 16 MiB, **which are deleted,** nine at a time | 0.33 / 1.0 / **26.6** |

So overlapping commits, `O_DSYNC` and smaller pieces were not built. Only discards stalled this device. io_uring was not tried.

## The nodes

In a void run at 200,000/s with 1.7 cores of steal, the p99 was 20 ms for `log_wait`, 7.5 for `log_write` and for `log_sync`, and 1 for
`log_notification`. The slow windows followed the steal. Without it, writing and syncing had 2 ms each, and writes 6 to 11 ms over the floor.

On a quiet host, the worst window followed the restart of a region, with 64 to 90 MB/s of discards. That matches a truncation with erasure, which
deletes all but 96 MiB of the log. The cause is not confirmed, and not fixed.

**Wrong guesses:** that the device was limited to 400 MB/s, and that waking halted virtual cores delayed the commits.

## Neighbors

In one run on a busy machine, other customers' write p99 was 11 to 15 ms alone, 15 beside a hot customer, and 40 beside six writes of 4 MiB per second.
Spreading a large record over several commits was not built. By reasoning it gains little, since the later records of its shard and its group must
still follow it. The value would have to be staged before its entry.

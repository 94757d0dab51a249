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

## Third round

The largest part of the steady tail was [waiting for a CPU](cpu-layout.md). The runs are listed in [the main job](main-job.md#third-round).

| Change | Measurement | Decision |
|---|---|---|
| The log keeps a working set of 1.5 checkpoint sizes (`f92e96de`) | One short run of `bank` at 300,000/s each: 4,396 B per write before and 4,406 after. The burst of discards after the restart was absent before, and present after (90 MB/s). | Kept, **without a measured gain** |
| `wal_directory` (the same commit) | Not measured: the machines have one device | Kept |
| New entries follow a large one on the bulk connection (`ce7f2fea`) | `large-values.json`, one run each without steal: small writes' p99 was 13.8 before and 15.7 after | Taken out (`fa0cde6a`) |
| Surplus log segments are deleted at 1 MiB/s instead of 10 (`ae43f0f9`) | Discards after a catch-up fell from 20 to 45 MB/s (at 400,000/s) to under 2 (at 300,000/s). The latency was not timed alone. | Kept. The same deletions take ten times as long. |

A block trace of three short runs charged each commit write above 1.5 ms to the requests ahead of it. Discards had about half or more of that delay,
with 1 to 2% of the requests. At 300,000/s the device got 86 MB/s of commits, 8 of their inodes, 70 from the stores, and 40 from the logs' maintenance, which also read 35.

**Wrong guess:** that discards caused the worst windows, 5 to 15 s after the restart. With nine nodes, 18 to 36% of `eu`'s writes and up to 18% of its reads were slow then, with
or without discards, and 3 to 9% of the writes in `us`. The survivors were 70% busy, and probably ran the backlog's code for the first time.

**Not fixed:** both full runs at 240,000/s had 2 to 9% slow writes in all jurisdictions near 205, 245 and 275 s, without steal or discards. The logs waited up to 50 ms there.
The equal times suggest that the host writes back its cache after a fixed number of bytes. We could not observe it. Fewer bytes per write are the next step.

The first full run on each new machine loaded its customers half as fast as later ones, and one loop had about 300 steps above 10 ms, against 1 or 2. The first touch of the machine's
memory is the likely cause. Those were the only full runs at 300,000 and 400,000/s, so run a throwaway load first.

## Fourth round: the periodic stall is the machine's

A run of `bank` at 300,000/s (`e1fe4c8d`, with the full timeline) sampled the device four times per second. All jurisdictions had 11 to 45% slow writes near 171, 196 to 209, 236 to 245 and 266 to 275 s.

| Sample | Writes, MB/s | Mean write; flush, ms | Discards, MB | Dirty pages, MB | Slow writes |
|---|---|---|---|---|---|
| 75 s, normal | 216 | 0.18; 0.13 | 0 | 2 | 0.1% |
| 171.5 s | 90 | 5.3; 3.8 | 0 | 2 | 22% |
| 209 s | 202 | 3.0; 2.5 | 0 | 2 | 45% |
| 245.7 s | 233 | 1.4; 1.1 | 0 | 2 | 11% |
| 275.5 s | 163 | 2.0; 1.2 | 0 | 2 | 32% |

The device was 8 to 30 times slower under an ordinary load. The first stall preceded the region's return, so catch-up and log deletion were **wrong guesses,** as was the guest's writeback.

A script without Domicile then reproduced it. Eight processes wrote and synced 8 KiB per millisecond, beside 200 MB/s of direct writes. Each row lasted 99 s, while two clusters ran `scale-add-drain`.

| The 200 MB/s go to | Syncs above 3 ms, per 3 s |
|---|---|
| The same 500 MB | At most 0.2% in 26 of 33 windows, and 4.9% at worst |
| 20 GB of new blocks | 13 to 64% for 12 to 24 s, about every 40 s |
| Those 20 GB again | 7 to 39% for 6 to 15 s, at about the same period |

So the stall grows with the distinct blocks written per period, and not with the bytes. That fits a host that caches the disk and writes it back after 30 s; the host cannot be observed.
It also means that a flush of this disk may not reach the medium. Domicile writes more distinct blocks from the region loss on, since it retains the log instead of reusing it.

**Not built:** a smaller log ring needs more checkpoints, and does not apply while the log is retained. A log device of its own (`wal_directory`) should avoid the stall; these machines have one disk.

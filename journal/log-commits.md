# When and how the log commits

## Problem

The shard started each commit and received its completion, allocated about 840 bytes per record, and shared one device
queue with up to seventeen other logs. All figures are from 8-core virtual machines with ext4, unless noted.

## System calls and intervals

A C program commits 12 KiB per log on a timer. Ranges cover three alternating runs of 4 s.

| Variant | Commit p50 / p99, ms | Arrival to durable, p50, ms | Write requests/s | Cores |
|---|---|---|---|---|
| **Nine logs, 1 ms, `pwrite` and `fdatasync`** | 0.28-0.37 / 1.1-1.4 | 0.89-0.99 | 17,300 | 0.80-0.95 |
| `O_DSYNC` | 0.33-0.39 / 1.2-1.6 | 0.94-1.03 | 17,100 | 0.88-0.98 |
| `O_DSYNC` through `io_submit` | 0.30-0.34 / 0.9-1.2 | 0.89-0.95 | 17,400 | 0.67-0.71 |
| Syncing another, clean file (unsafe: a bound) | 0.26-0.31 / 0.6-1.2 | 0.84-0.92 | 16,000 | 0.73-0.83 |
| No interval | 0.51-0.55 / 1.1-1.4 | 0.81-0.87 | 32,300 | 1.17-1.20 |
| 1.4 ms | 0.28-0.30 / 0.8-1.1 | 1.07-1.09 | 13,400 | 0.63-0.67 |
| 2 ms | 0.24-0.27 / 0.7-0.9 | 1.31-1.36 | 10,400 | 0.42-0.48 |
| Eighteen logs, 1 ms | 0.44-0.61 / 1.5-1.9 | 1.07-1.26 | 33,600 | 1.36-1.55 |

The inode write remains. This ext4 has no journal, and writes the inode when the modification time has changed, in about
one commit of six. The only way around it that I found is to flush the device through another file, which no file system
promises to be sufficient. `io_submit` would save 0.2 cores, but needs file descriptors and error handling outside the JDK,
and is not built. Shards [share a log](shared-log.md).

## Starting at a flush

Records arrive in one burst per cycle of the shard, so a timer is the wrong trigger. Nine real logs, with loops that cycle
every 0.65 ms on average; three alternating runs of 10 s:

| Trigger | Append until the loop sees it durable: mean, ms | p99, ms | Write requests/s |
|---|---|---|---|
| A timer of 1 ms (`d434329`) | 1.57; 2.14; 1.23 | 4.1; 6.0; 2.4 | 16,000-19,000 |
| **The first flush after it is due, 1 ms apart on average** | 1.20; 1.02; 0.96 | 3.4; 2.6; 2.3 | 19,800-20,500 |
| Every flush | 0.88; 0.82; 0.78 | 2.2; 2.1; 1.9 | 26,600-27,300 |

The last row is the fastest, but takes 0.3 to 0.4 more cores and exceeds the budget of 22,000 requests.

## Syncs that no write waits for

A commit waits only for the nearest follower, yet all three replicas synced every millisecond. The leader and the farther
follower now delay their syncs by half of their slack, at most 5 ms. A longer interval for every log (the first table) saves as
much, but adds to each write's latency. Nine nodes at 500,000 operations/s on 32 cores then made 6,300 commits/s, of at most 9,000.
The change was not timed alone.

## The tail

In that run a commit took 0.64 ms at the median and 3.2 ms at p99, against a budget of 2. **Wrong guess:** that background writes
cause the tail. In the C program, an even 450 MB/s had no clear effect, in chunks of 64 KiB to 1 MiB, direct or into fresh blocks.
In a block trace, the slow commits were single small writes that took 2 to 14 ms, in clusters, with a nearly empty queue and no
discards. The host is the likely cause; we could not observe it.

## The commit thread's time slice

A commit wakes its thread three times. On two contended cores, a slice of 100 µs lowered the wait for a core from 1.3, 2.9
and 2.4 ms per commit to 1.0, 0.3 and 0.3 ms, and the commit's p99 from 19-28 ms to 4-11 ms. It needs Linux 6.12.

## Appends

One log in a closed loop, without pacing; three alternating runs. Allocation includes one task per commit, which a busy log
does not have.

| | `02d99eb` | Now |
|---|---|---|
| Allocation per record, 20 per commit | 835-840 B | 62-64 B |
| Time in `append`, 470 bytes | 47-66 ns | 92-129 ns |
| A lone record, until durable | 307-337 µs | 208-341 µs |
| 256 KiB, until durable | 0.49-0.58 ms | 0.37-0.61 ms |
| 4 MiB, until durable | 4.9-6.9 ms | 3.8-5.4 ms |

`append` became slower because it copies, 0.2 to 0.5 ms for 4 MiB, so that callers can reuse their buffers. With writes of at
most 256 KiB, and 2 MiB of spare chunks, the last two rows were 0.7-1.0 and 8.3-8.8 ms. Commits now write up to 1 MiB at once.

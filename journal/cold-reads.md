# Reads that miss the page cache

## Problem

With data larger than memory, a read blocked its shard, and a fault in the mapping also delayed every safepoint.

## Design

| Choice | Alternative (reasoned about, not built) | Why |
|---|---|---|
| Try a task's reads first, load the misses, then run it unchanged. | Abort and restart the task at a miss. | A task has effects, and a trial has none. One trial collects the misses of all keys, which load in parallel. |
| `mincore` through `MemorySegment.isLoaded`. | `preadv2` with `RWF_NOWAIT`; io_uring. | It is in the JDK. |
| Check one read in 64 while all hit. | Check every read. | A check is a system call, and the mapping exists to avoid those. |
| Load the runs of a small customer together. | Only the missed range. | Metadata, then a block, of each run would take several rounds. |

## Measurements

The `bank` mix at 5,000 operations/s on 100,000 customers, one run each. All processes shared an 8-core virtual machine,
and a cgroup left 140 to 180 MB of page cache for 3.8 GB. The third column samples the state of the shard threads.

| Build | CPU time that the host took | Shards in disk wait | Read p99 | Write p99 |
|---|---|---|---|---|
| Mapped reads | 6% | 14% | 104 ms | 136 ms |
| Background loads, under a profiler | 19% | 0.04% | 78 ms | 111 ms |
| Background loads, 120,000 customers, six server cores | 7% | 0.01% | 39 ms | 65 ms |
| No memory limit | 7% | 0.02% | 19 ms | 36 ms |

With 14.4 GB of data in 3.4 GB of memory, the p99 was 15 and 29 ms at 2,500 operations/s. An earlier build gave 53 and 78 ms
at 5,000 on six cores. **No load passed.** The shards no longer wait for the disk, but they waited for a core 14 to 39% of the time,
and this machine fails the limits in memory too.

A load costs 110 to 170 µs of CPU time here, much of it in wake-ups and virtual device exits. One thread now reads up to
four ranges of a task; that change was not measured alone.

## Overlapped reads

At 20,000 operations/s in one jurisdiction, that machine was short of CPU time. Loads, checkpoints and the cleaner now start
several reads at once with `madvise`, which needs no more threads. A load reuses its buffer and takes at most two rounds, and the
record cache does not read ahead while the page cache misses. These changes were not timed one by one.

With 14.5 GB in 3.6 GB, the p99 is now 7.6 and 15 ms at 8,000 operations/s; load threads wait 3.2 cores for 0.8 that they use.
On 18 cores, with the page cache evicted instead of limited, 30,000 operations/s passed with 2.8 and 7.1 ms.

## Version 0.4.0 on an idle machine

The [manual](../docs/performance.md#data-larger-than-memory) has two runs at 20,000 operations/s, of `e1fe4c8d` and, on more cores, `d33f071c`. Cold reads kept the limits in both: the p99 of `eu`'s regions was
3.6 to 3.7 ms for reads and 7.6 to 7.8 for writes. **Both failed** the write p99 of `br-3`, which is the third slowest of about 200 writes. The other five regions abroad had 4.4 to 6.3 ms in the second run.

We guessed that too few cores caused the first failure, and the second refuted that. The cause is not traced. Both values are `br-3`'s round trip of 10 ms plus an ordinary write,
so about 1% of such writes may wait for a second consensus round. That would stay within the limit in regions 1 and 2, whose round trip is 4 ms.

A JVM reads its cgroup's limit at its start, so each node was started again with `local restart` from inside its cgroup. The generator needs a limit too: its byte searches would
cache the nodes' files at its own expense.

## One evaluation, with non-blocking reads

The [first run of `eu` at full size](where-the-time-goes.md) showed both modes of this design failing, although about 1% of the requests missed the page cache, on hosts that reclaim idle pages.

| Mode | Failure |
|---|---|
| Cold | One miss in 4,096 checks kept most shards cold. A read cost 12 to 15 µs there, and 7 to 9 µs on the four nodes without misses. |
| Warm | 63 of 64 reads were unchecked. Steps of 330 to 470 ms with 1 to 2 ms of CPU time blocked shards, by inference in a read of a stalled device. They preceded the elections that we traced. |

So the first table's rejected alternative won. A plain read, scan or write now runs once with non-blocking reads. A miss throws, as damage and the read limit already did,
and only then does the trial collect the request's other misses. From its first effect on, a request reads as before.

| Way to read 512 random bytes of 2 GiB in the page cache, in C | CPU time, µs |
|---|---|
| Copy from the mapping, unchecked | 0.6 to 0.8 |
| **`mincore`, then that copy** | 1.4 to 1.5 |
| `preadv2` with `RWF_NOWAIT`. On this kernel a miss also started the device read, so it could wait for a full queue. | 1.7 |
| `mincore`, then `pread`, as in a cold trial | 2.8 to 2.9 |

An extent of up to 8 KiB is checked once per request. Two clusters ran side by side on the same ten CPUs of a busy machine, each with 250,000 customers, a small record cache and 24,000 operations/s. A script
evicted 2 MiB of each store five times per second. In that one run a read cost 16.0 µs instead of 24.8, a write the same 87 µs, and the servers 16% less in all. The comparison favors the new code, because the script cannot evict mapped pages: it read 2.4 MB/s, and the old code 13.

In the next run at full size a read cost 9.3 to 9.9 µs on the servers with little steal, and device reads fell below 0.005 per operation. So more stores were warm, and the scrubber's unchecked reads blocked two nodes for up to 577 ms while the customers were loading.
The scrubber and the senders of streams now always run a trial. What that costs a large move was not measured.

## What went wrong

- The simulator's disk reports a miss at a fixed interval. Two of its seeds then failed liveness: on a slow disk, 32 rounds
  of loads outlasted the timeout of a request or a copy, which started again. The rounds now also end after 250 ms.

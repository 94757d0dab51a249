# The `bank` rate and its tail

The target is 1,200,000 operations/s. This file has two rounds of work; the [second](#second-round) has the result. In the
first, no run passed. The closest was the full timeline at 25,000 operations/s, which failed one limit (write p99 of
`eu-1`, between 10.0 and 10.5 ms) with a collector that we then had to abandon.

All runs were on an otherwise idle 32-core virtual machine, nodes on 24 cores and the generator on 8. Each figure is one
run. The host took from 1 to 320 CPU seconds away from a run, so small differences prove nothing. Unless it says "full",
a run has 40,000 to 100,000 customers and lasts 20 to 24 s. [CPU time per operation](cpu-per-operation.md) covers the hot path.

## Roofline

| Resource | Budget or floor (computed) | Measured |
|---|---|---|
| Server CPU per operation | 20 µs: 24 cores at 1.2 M/s. For example 8 µs per read and 80 µs per write, over three replicas. | About 7 cores at 25,000/s, then about 20 µs per added operation: 13.5 cores at 100,000/s and 15.5 at 250,000/s in one series. Reads and writes were not measured apart. |
| Generator CPU per operation | 6.7 µs on 8 cores | 22-24 µs at 250,000-300,000/s, so 8 cores cannot offer much more than 350,000/s |
| System calls | Per batch: one poll, and one read and one write per connection | Not counted. Shard threads spend 22-33% of their time in the kernel, and switch context 25,000-40,000 times a second in total. |
| Syncs | One per shard and commit interval: 9,000/s for 18 shards at 2 ms | 3,600-6,900 device flushes/s at every rate |
| Disk bytes | About 0.25 KB per operation: 1/6 writes of about 500 B, three copies | 2.4 KB per operation at 250,000/s, for padding, zeroing and rewritten runs |
| Latency over the floor | Read: 0. Write: one sync, 0.3-0.5 ms. | p50 of 1.2-1.9 ms and 4.2-7.0 ms, of which pacing in the shard and the generator is a large part |

## Changes on main

| Change | Its own gain |
|---|---|
| A busy shard polls at most every 500 µs, and a busy log commits at most every 2 ms (measured together) | At 250,000/s: 68.3 to 61.8 µs per operation; disk writes 31,400 to 20,300/s; wake-ups of commit threads 42,000 to 25,000/s. It cost 0.5 ms of write p50. |
| Pre-touched heaps (an option, not the default) | At 100,000/s: read p99 222 to 16 ms, p99.9 453 to 31 ms. The first run also had a fresh machine's cold memory against it. |
| One generator worker per 75,000 operations/s, sending every 250 µs | Not measured alone. One worker at 100,000/s had fallen 0.6 s behind. |
| The benchmark scales by the cores of the nodes and the generator together | A correction: a pinned generator had run a quarter of the re-homes and moves. |

## Changes merged later

They are in `130e288`, without the Shenandoah option.

| Change | Gain |
|---|---|
| The generator's I/O threads poll every 300 µs and serve both clients of a region; a file is synced after each 512 KiB; Shenandoah's control threads wake every 10 ms, not 1 ms; no buffer leak detection | Together, at 100,000/s: read p99 16 to 8.1 ms, write p99 29 to 14 ms, on different hosts. The collector's wake-ups fell from 13,000 to 1,000/s. |
| Always merge runs of up to 1 KiB, not 8 KiB | Disk writes 494 to 270 MB/s at 100,000/s. The branch uses a quarter of a block. |
| Request the first status during the warm-up | The first window had a spike of 110-210 ms in three regions, probably from loading protobuf descriptors. It is gone. |
| Commit interval of 1.5 ms | Not measured alone. |

## What failed

| Attempt | Result |
|---|---|
| ZGC without a pre-touched heap | The generator fell 8-10 s behind at 100,000/s, in both runs. The likely cause is page faults in its shared-memory heap, which had no huge pages; the host was also at its busiest. |
| The released code at 25,000/s, pre-touched, on a busy host | With G1 (10 ms goal), pauses averaged 11 ms and read p99 was 21 ms. With ZGC, node pauses were under 1 ms, but read p99 was 61 ms. Generator lag was 20 and 60 ms of that. |
| G1 with a young generation of 1 GiB | Node pauses averaged 17 ms at 100,000/s and 29 ms at 300,000/s, up to 135 ms. They covered 0.4% and 1.3% of a node's time; a p99 allows 1% for all causes. |
| Generational Shenandoah | Pauses averaged under 1 ms, and it gave every good tail here. In a separate run with 7 M customers it corrupted the heap of two nodes, so the default is G1 with a 10 ms goal. |
| An idle-priority busy loop on each core, to avoid the wake-up latency of halted virtual CPUs | Worse in both pairs: write p99 14 to 18 ms, and 12 to 17 ms. One run at 250,000/s collapsed. |
| Compiler threads at nice 15, and no allocation pacing | No gain that we could separate from the smaller merges. |

Two early runs at 300,000/s reported 4 and 2 `foreign_copy` violations. They predate the check digits in markers, which
fixed a false report of that kind. We did not keep the examples. No later run reported one, but none was at that rate.

## Second round

Alternating runs are 30 s of `bank-steady` on an otherwise idle 32-core virtual machine, three of each version, with
pre-touched heaps. Unless stated, the nodes have 20 cores and the generator 12. Latencies are milliseconds over the floor.
*Host wait* is the CPU time that the host withheld from a run. It ranged from 1 to 818 s, and above about 100 s it decides
the tail. The store's and the request path's changes are in [purges](purge-without-checkpoint.md) and
[the request path](request-path.md).

### The generator's stalls had two causes

| Cause | Evidence | Change | Its own gain |
|---|---|---|---|
| A worker had 75,000 requests/s and needs 8-14 µs for each, so it was nearly saturated. | The lag was within 3 ms of the read p99, and rose and fell over seconds. | 35,000 per worker, later 20,000 | At 150,000/s with ZGC, lag p99 215-281 ms to 0.5-0.7 ms, and read p99 216-283 ms to 3.9-4.5 ms. The generator also got 12 cores instead of 8, and the warm-up a ramp. |
| One core takes all interrupts of the disk, and runs the kernel's block worker at high priority. It was in the generator's set. | Lag spikes of 30-90 ms appeared in all three runs of a version that only committed more often, and in none of the other's. `/proc/interrupts` named the core. | Leave that core out of both sets. | One run before and after, on the development machine: lag p99.9 43 to 2 ms. The first had five times the customers. |

Wrong guesses on the way: a blocking call in the worker (a stack sampler showed ordinary work, only slower), the
statistics of a finished window, and the collector. A tenuring threshold of 1 shortened the generator's minor cycles from
1.4 to 0.5 s and left the spikes.

### Collector

150,000 operations/s, 100,000 customers, `4b1d3fa`.

| | Read p99 | Read p99.9 | Write p99 | Write p99.9 | Server cores |
|---|---|---|---|---|---|
| G1, young generation of 2.5 GiB | 5.0, 4.4, 4.1 | 39, 40, 35 | 13.3, 12.2, 11.1 | 46, 47, 44 | 11.6, 10.9, 10.9 |
| ZGC | 4.0, 3.9, 4.5 | 9, 8, 9 | 10.2, 10.0, 11.2 | 16, 14, 19 | 11.8, 12.0, 12.6 |

G1 paused the nodes for 16-29 ms and the generator for 31-51 ms, about every 13 s. ZGC is the default. It costs 9% more
CPU time here and about a third of the `kv` rate against the parallel collector, has no compressed pointers, and gets no huge
pages unless the host allows them for shared memory. With a growing heap its page faults caused elections, so local nodes
now pre-touch their initial heap. G1 was the default until `5193fec`.

### Pacing

120,000 operations/s, 500,000 customers, `9fab47d`, with the disk's core still in the generator's set.

| Poll; commit interval | Write p50 | Write p99 of a typical second | Write p99 of the run | Server cores |
|---|---|---|---|---|
| 500 µs; 1.5 ms | 5.9, 5.2, 5.2 | 9-10 | 13.2, 10.5, 10.1 | 12.0, 10.8, 10.9 |
| 300 µs; 0.8 ms | 4.3, 4.4, 4.4 | 7-8 | 13.3, 12.6, 12.2 | 13.3, 13.3, 13.4 |

The second row's worse p99 is the generator's lag, explained above. We chose it for the margin to the 10 ms limit, and did
not repeat the pair without that core. It costs 22% more CPU time below saturation, and raises the disk's operations from
about 25,000 to 38,000 per second. A sweep of six settings, one run each, was lost to host waits of up to 818 s. Its only
hint: three shards per node on 20 cores were worse than two (read p99 64 against 20 ms at 300,000/s, mostly lag).

### Other changes

| Change | Evidence | Its own gain |
|---|---|---|
| Statements and receipts are signed on another thread. | Signing was 6% of the samples in loop iterations over 2 ms, in bursts after each purge. | Not measured alone. |
| The warm-up lasts 60 s and ramps up. | At 160,000/s on 14 cores, cold JVMs fell behind at once and stayed behind for the whole run. | Not measured alone. |
| The generator's response queue is an array. | Its linked nodes were 5% of the profile of that overloaded run. | Not measured alone. |

### Against the baseline

The full timeline, alternating, on 20 server cores. The baseline had a quarter of the customers (125,000), so that its runs
fit the time. It ran 18 to 19 moves/s, since it scales them by the generator's cores alone. Both favor it. We started the
candidate at 60,000/s, and had decided beforehand to go to 30,000 after a failure.

| | `baseline`, 30,000/s, three runs | `f73ceef`, 30,000/s, two runs | `f73ceef`, 60,000/s |
|---|---|---|---|
| Failed limits | 28, 25, 27 | 0, 0 | 1 |
| Read p50 | 0.7, 0.6, 0.6 | 1.3, 1.3 | 1.3 |
| Read p99 | 6.8, 5.5, 5.6 | 2.7, 2.7 | 3.1 |
| Write p99 | 52, 65, 66 | 6.7, 6.8 | 8.1 |
| Outage, ms | 858, 874, 920 | 496, 524 | 504 |
| Time to `done` p99, s | 8.6, 9.6, 9.9 | 2.9, 2.9 | 2.9 |
| Server cores | 16.4, 15.2, 14.9 | 8.7, 8.4 | 10.4 |
| Loading, customers/s | 8,000 | 9,000 | 9,100 |
| Host wait, s | 114, 4, 32 | 10, 6 | 7 |

The read median is worse than the baseline's; pacing is the likely cause. Later commits changed only the default heap of
local nodes and the sync of `node.json`.

Two full runs on the development machine failed widely, at 100,000/s (before the disk's core was left out) and at 80,000/s
(read p99 25 ms). In the second, the generator lagged for two windows, and `eu` had a p99 of 150 ms while `eu-1` caught up.

### Remaining distance

The budget is 20 µs per operation. The nodes use 280-290 µs at 30,000/s, 173 at 60,000/s and 41 at 400,000/s.

1. **Catch-up** decides the passing rate. Its four copy requests of 512 KiB in flight are not paced by the sender's load,
   and a minute of waiting erasures completes at the same time. Smaller, paced replies were not tried.
2. **The fixed cost** is about 7 cores. A node profile at 100,000/s is flat, with 30% in system calls. Fewer shards would
   lower it, but one shard per node cannot carry the peak.
3. **The shared disk** takes a write and a flush per commit from 18 shards. One log per node would halve that.
4. **Residence probes** add a local round trip to an estimated 35% of the requests at 200,000/s. A feed of departures per
   shard could keep confirmations valid for longer. It was not built.
5. **Overload** lowers goodput to half of its best 5 s. In that run the generator made 30 M retries after `overloaded`. We
   did not profile it.
6. **The generator** needs 24 µs per operation at 300,000/s, so 11 cores cannot offer the target.

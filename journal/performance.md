# The `bank` rate and its tail

**Result: no run passed.** The closest was the full timeline at 25,000 operations/s, which failed one limit (write p99 of
`eu-1`, between 10.0 and 10.5 ms) with a collector that we then had to abandon. The target is 1,200,000.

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

## Changes on branch `write-pacing`

They missed the release: a lint warning in `ChannelFile` stopped the merge. The first commit passed the unit tests and
300 simulator seeds; the second has only run in the benchmark.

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

## Remaining distance

1. **The generator stalls.** In the full run at 50,000/s its lag p99 was 129 ms, while a probe on the same cores was
   never more than 4 ms late in a sample of 12 s, and safepoints were at most 3 ms. The cause is unknown; it lags
   with all three collectors. Windows without a stall had a read p99 of 3-5 ms and a write p99 of 8-9 ms.
2. **A collector with short pauses.** Pre-touched ZGC is the candidate; it needs a run on a quiet host.
3. **Failback to a cold JVM** raises the read p99 of `eu-1` to 33-70 ms for 10 to 20 s. Staggered handovers should help.
4. **The fixed cost** of about 7 cores, in small frames, wake-ups and cold caches. The profile is flat.
5. **Two shards per node** use at most 18 of 24 cores. Three were not tried.

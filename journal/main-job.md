# The main job on the new data path

## Problem

`bank` passed at 30,000 operations/s. The aim was 300,000, and then 500,000. The first round missed both; the [second](#second-round) follows it.

The parts have their own entries, with the gains that were measured alone and the designs that lost:
[reads](record-cache.md), [writes](write-path.md), [replication](replication-path.md), [catch-up](catch-up.md),
[log space](log-space-reuse.md), [commits](log-commits.md), [the store](store-background-work.md),
[the loop and the JVM](loop-and-jvm.md) and [the client](client-cpu.md). They share the hand-written reader and writer of
`protocol.codec`. No generator of flyweights was tried.

## Every run of the first round

Nine nodes on 20 of 32 cores, with 500,000 customers. Machine A is one virtual machine. Each run on B had a new one.
Latencies are the worst region's p99 over the floor, as read / write. No run had a violation.

| Commit | Machine | Operations/s; seconds | Steal, cores | p99 | Result |
|---|---|---|---|---|---|
| `1819ecc` | B | 300,000; 150 | 10.4 | 10 s | Failed: `eu` collapsed in the outage. |
| `5a5ff4d` | B | 300,000; 150 | 7.5 | 10 s | Failed: `eu-1` took its groups back while it still compiled. |
| `1933628` | A | 300,000; 200 | 0.6 | 10.3 / 21.1 | Failed. Quiet steady windows had 2.7 / 7.4, and the catch-up up to 175. |
| `8261cee` | A | 300,000; 200 | 0.8 | 12.5 / 31.6 | Void. With a profiler. |
| `8261cee` | B | 300,000; 200 | 0.5 | 41 / 52 | Void. Without uncommon traps and with less inlining: a read cost 7.0 µs against 5.2 on A, and the survivors' loops were 93-97% busy. |
| `941e5cd` | B | 300,000; 200 | 1.2 | 8.8 / 20.6 | Failed. Two shards per node: 34,000 device writes/s, a commit p50 of 1.5 ms against 0.75, and 14.6 cores against 10. |
| `be31b0d` | B | 180,000; 300 | 1.8 | 9.7 / 26.2 | Void. The steal ended after 80 s. In the other 22 windows, `eu` exceeded a limit in two. |
| `78af288` | B | 240,000; 300 | 12.4 | 10 s | Failed, with misses. |
| `bf13917` | B | 180,000; 300 | 13.5 | 10 s | Failed, with misses. |
| `bf13917` | A | 200,000; 300 | 1.3 | 6.4 / 17.0 | Failed: `done` p99 in `us` was 5.0-5.6 s. The cause is not found. |
| `bf13917` | A | 200,000; 300 | 0.9 | 6.1 / 15.6 | Void. |
| `bf13917` | A | 150,000; 300 | 0.6 | 3.9 / 9.9 | **Passed.** |
| `bf13917` | B | 150,000; 300 | 0.3 | 4.2 / 11.9 | Failed by the 20 s after the restart, in which the write p99 of all requests was 16-19. |
| `079dffc` | A | 150,000; 300 | 1.1 | 21.5 / 24.3 | Void. |

In the two runs at 300,000/s on A, the generator had eight cores, and builds ran on four others.

The cost model was the control on B three times. With 15 cores of steal it failed twice, with a write p99 of 104 and 557.
With 0.1 it reached 1,000,000/s at 2.3 / 6.3, on 6.6 cores. Domicile uses five times its CPU time per operation at 300,000/s.

## Alternation with `02d99eb`

`bank-steady` at 300,000/s for 30 s, with 100,000 customers, on one machine. Each commit ran its own generator.

| Three runs each | `02d99eb` | `f159e55` |
|---|---|---|
| Result | Failed; void; failed | Passed; passed; failed |
| Steal, cores | 0.1; 1.1; 0.3 | 0.03; 0.01; 0.02 |
| Read p99 of all requests | 3,670; 89; 202 | 3.1; 3.1; 178 |
| Write p99 | 3,686; 111; 214 | 8.2; 8.0; 200 |
| Server µs per operation | 55; 55; 55 | 33; 32; 38 |
| Generator µs per operation | 26; 24; 25 | 15; 15; 17 |
| Device KB per write | 8.1; 7.5; 7.6 | 5.1; 5.1; 5.1 |

The cause of the new code's third result is not found.

## Wrong guesses

- Removing allocation would bring the write path near its budget. Allocation fell from 13 KB to 1 KB per operation, but a
  write fell only from 70-80 µs to 42. The profile is now flat.
- Reads would cost what they cost in a loop without sockets, 0.8-1.5 µs. In the node they cost 5.2, and 7-8 at 150,000/s,
  where batches are smaller.
- A fast catch-up would be the safe one. It took 21 s and stalled the survivors. It now takes 50 of the allowed 60 s.
- Measurements on reserved cores could share a machine with builds. With autogroup scheduling, `nice` does not apply between
  sessions, so several changes have no measurement of their own.

## Second round

The largest gain in latency was [spinning](loop-and-jvm.md#spinning-measured-again). The other changes have their own entries: [the cost of a write](write-cost.md),
[shared logs and delayed syncs](shared-log.md), [failback](failback.md), [catch-up](catch-up.md), [streaming](streaming.md),
[the scheduler](overload.md) and [the client](client-tails.md).

These runs were on machine A, with the nodes on 18 cores, the generator on 9 or 10, builds on 4, and 500,000 customers. None had a violation.

| Commit | Operations/s; seconds | Steal | p99 | Result |
|---|---|---|---|---|
| `30cb495`, on 20 cores | 300,000; 200 | 0.3 | 37 / 142 | Failed. Writing a file of 700 MB beside it raised the write p99 to 760 ms. |
| `c285f6d` | 300,000; 180 | 1.7 | 10.5 / 20.7 | Void. With spinning. |
| `544dc41` | 350,000; 180 | 0.1 | 3.1 / 8.6 | Failed only the p99.9 of `eu-2`, by one slow period of 300 ms. |
| After `1146afc` | 500,000; 180 | 0.4 | 194 / 196 | Failed, with a profiler. The survivors were 80-96% busy, and the outage took 3.7 s. |
| Before `21ceed5` | 450,000; 150 | 0.7 | 27 / 34 | Void. A catch-up of 22 s and a quick failback cost 20 s of 35-130 ms, so both were slowed. |
| `d964893` | 400,000; 150 | 1.6 | 16 / 26 | Void. |

### Alternation with `02d99eb`

`bank` at 300,000/s for 120 s with its faults, with 200,000 customers, on a machine B. Each commit ran its own generator.

| Three runs each | `02d99eb` | `21ceed5` |
|---|---|---|
| Result | Failed three times, twice with misses | Passed three times |
| Steal, cores | 0.14; 0.04; 0.03 | 0.01 |
| Read p99 of the worst region | 10 s; 578; 4,850 | 2.9; 2.8; 3.1 |
| Write p99 | 10 s; 602; 4,915 | 6.8; 8.8; 9.3 |
| Write outage, s | 14.8; 2.0; 13.9 | 0.98; 0.99; 1.02 |
| Server µs per operation | 56 | 40, with the spinning |
| Generator µs per operation | 27; 23; 24 | 12 |
| Device KB per write | 10.8; 10.9; 10.7 | 4.9 |

### Full runs

[Performance](../docs/performance.md) has the figures. One machine B ran these in turn: 400,000/s (`98cb045`, failed); 300,000/s three times
(`58c64de`, passed; `98cb045`, failed; `58c64de`, void); `bank-steady` at 500,000/s (`98cb045`, failed); and 350,000/s (`58c64de`, failed under
steal). Those commits precede the last fixes, and did not sync the audit log's results. The later runs at 300,000/s are of `95e608b`, on machine A.

At 500,000/s the servers use 26 µs per operation, four times the cost model's.

### Wrong guesses

- Two shards per node would be the way to 500,000/s once they shared a log. Eighteen loops leave no core for spinning, and wait for cores.
  The shared log is built, but `bank` was not run again with two shards.
- Runs of 120 to 180 s would predict the full run. They ended before the periods of slow writes that failed three full runs.

## What to try next

1. On machine B, whole windows have a write p99 of 20 to 100 ms with normal reads and no steal, more often late in a run and at higher
   loads. A sampler of the device's counters saw no such stall on A. It did see discards stall that device for up to 117 ms when a cluster was
   deleted. So check whether deleted segments cause them, or else the host's writeback. Fewer bytes per write would help with both.
2. At 500,000/s a survivor's loop needs about a quarter less work: move the follower's work, or encryption and sending, to another thread.
3. The outage is 550 ms of lease and election, plus a backlog that meets cold caches.
4. A purge has no size limit, so on a slow node no move of a large batch is `done` before all are.

## Figures of earlier versions

Nine nodes without reserved CPUs, alternating on one machine. The commit p99 and the bytes are those of the early 0.4.0.

| 300,000/s, in order | Steal, in cores | Read p50; p99 of the worst region | Write p50; p99; p99.9 | Longest write outage | Shard µs per read; write; cycle |
|---|---|---|---|---|---|
| 0.4.0 | 0.04 | 1.1; 3.9 | 3.4; 16.8; 55 | 801 ms | 5.4; 37.6; 65 |
| 0.3.0 | 0.01 | 1.0; 3.7 | 3.2; 24.3; 216 | 933 ms | 4.8; 32.5; 57 |
| 0.4.0 | 0.01 | 1.0; 3.8 | 3.2; 34.0; 630 | 945 ms | 4.9; 34.4; 59 |
| 0.3.0 | 0.01 | 1.0; 2.9 | 3.1; 14.7; 39 | 912 ms | 4.7; 32.2; 56 |
| 0.4.0 | 0.01 | 1.0; 8.1 | 3.3; 26.4; 76 | 851 ms | 5.0; 35.2; 60 |

Every run failed, and none had a violation, a miss or an election without a fault. 0.4.0 is commit `b5ba9f28`, which precedes the bounds on loop steps.
With it, `eu-1` caught up in 41 to 44 s, and the p99 were 51 to 63 ms for a re-home's stall, 335 to 360 ms for a move's stall, and 2.9 to 3.3 s
from a move's request to `done`. The servers used 12 cores, a write cost 6.1 KB on the device, and the commit p99 was 7.5 ms.

These are from 0.3.0 and earlier releases.

| One run each | Result | Steal | Worst region's p99, read / write | What fails |
|---|---|---|---|---|
| `bank`, 350,000/s | Failed | 2.5 | 63 / 227 | Latency, and `done` at 7.0 s |
| `bank`, 400,000/s | Failed | 0.1 | 6.1 / 19.5 | Writes in every jurisdiction; reads in `eu` during the catch-up |
| `bank-steady`, 500,000/s | Failed | 0.0 | 4.8 / 42.5 | Writes in every jurisdiction from the second minute on, and `done` at 5.4 s |

| Cost | `bank`, 300,000/s | `bank-steady`, 500,000/s | Target |
|---|---|---|---|
| Server CPU time per operation, with [spinning](../docs/architecture.md) | 40 µs | 26 µs | 10 µs |
| Shard time per read | 4.4 µs | 3.9 µs | 2.5 µs |
| Shard time per write, on three replicas | 29 µs | 22 µs | 20 µs |
| Shard time per cycle, without spinning | 51 µs | 57 µs | 60 µs |
| Generator and client per operation | 12 µs | 9.9 µs | 5 µs |
| Server allocation per operation | 0.8 KB | 0.7 KB | 0 |
| Device bytes per write | 5.8 KB | 5.7 KB | 4 KB |
| Device write requests per second | 21,000 | 20,000 | 22,000 |
| Commit p99 | 3 ms | 7.5 ms | 2 ms |

The first column is from a passing run. Device bytes per write keep rising after five minutes, as cleaning grows. At 30,000
operations/s, the servers use 4.7 cores (one run of 60 s with 100,000 customers).

| Workload | Result | Limit |
|---|---|---|
| `second-failure`, `--rate 300000 --duration 70` | Write outage of 1.1 s. The run was void, with a write p99 of 10.7. | 3 s |
| `restart`, 2 M customers, 8 cores | The node leads after 6.3 to 8.8 s, in three restarts | 10 s |
| `bank`, `--rate 250000 --duration 150 --clients-per-region 22` | **No passing run:** one failed in `eu`, and one after further changes was void | Passes |
| `bank-moves`, 550 moves/s, `--rate 175000 --duration 60`, with a profiler | **Missed:** `done` p99 of 8.1 s; other customers' write p99 of 13 | 5 s; 10 |
| `overload.json`, nodes on 6 cores, 2 to 3.6 cores of steal | **Missed:** the worst second has 71% of the mean goodput; normal after 5 s | 80%; 3 s |
| `hot-customer.json`, 8 cores, five runs | **Missed:** other customers' write p99 of 8 to 27 | 10 |
| `large-values.json`, 8 cores, two runs | **Missed:** small writes' p99 of 19 to 26 | 10 |

## Third round

The changes have their own entries: [CPUs and cycles](cpu-layout.md), and [the log](write-tail.md#third-round). All machines were 32-core AMD EPYC virtual machines, a new one
per group of runs. No run had a violation. Nodes are given per region of `eu`, `us` and `br`, and p99 is the worst region's, as read / write.

Only summaries remain of the first runs:

| Commit | Operations/s; nodes | Steal | Result |
|---|---|---|---|
| `2c8189dd` | Six short runs at up to 600,000 | 0.4 to 3.3 | All failed. Nine shards collapsed at 600,000/s; 15 and 18 had no miss. |
| `7249eb7b` | 200,000; 1, 1, 1 | 1.7 | Void |
| `91b84ad6` | 180,000 without faults | 7 to 15 | Void |
| `a09c3cb0` | 300,000 without faults; 1, 1, 1 | Low | Passed a short run, at 2.4 / 8.0 |
| `a09c3cb0` | 300,000 for 150 s; 1, 1, 1 | Low | Failed, at 4.3 / 11 |
| `a09c3cb0` | 500,000 for 50 s; 2, 1, 1 | Low | Failed, at 5.2 / 13 |

A last comparison of that time with 0.3.0, at 250,000/s, left no record.

| Version | Operations/s; seconds; customers | Nodes | Steal | p99 | KB per write | Result |
|---|---|---|---|---|---|---|
| Before `f92e96de` | 300,000; 130; 500,000 | 1, 1, 1 | 0.26 | 8.8 / 22 | 4.4 | Failed, after the restart |
| With `ce7f2fea` | The same | 1, 1, 1 | 1.0 | 11.6 / 31 | 4.4 | Void |
| Before `f92e96de` | 450,000 without faults; 96; 500,000 | 2, 1, 1 | 0.23 | 7.4 / 16.6 | 4.0 | Failed, with changing settings |
| With `ce7f2fea` | 500,000; 130; 500,000 | 2, 2, 1 | 0.22 | 31 / 52 | 4.3 | Failed |
| `fa0cde6a` with cycles of 125 µs | 400,000 without faults; 60; 200,000 | 2, 1, 1 | 1.3 | 12.7 / 33 | 3.4 | Void, with changing affinities |
| The same | The same; 48 | 2, 1, 1 | 2.2 | 12.0 / 30 | 3.5 | Failed: `done` took up to 14 s |
| The same | 350,000; 80; 300,000 | 2, 1, 1 | 0.98 | 11.8 / 30 | 4.2 | Void |
| The same, with `SCHED_IDLE` | The same | 2, 1, 1 | 0.46 | 138 / 152 | 4.1 | Failed, with elections |
| The same, with `SCHED_IDLE` | 500,000; 80; 300,000 | 2, 2, 1 | 0.01 | 905 / 1,237 | 3.6 | Failed, with elections. In the outage, under 1% of the writes were slow in most windows. |
| The same, with 198 clients | 300,000; 36; 200,000 | 2, 1, 1 | 0.01 | 7.0 / 14.8 | 4.2 | Failed |
| `1cc975c1`, pinned like all below | 400,000; **full** | 2, 1, 1 | 0.07 | 6.4 / 34 | 4.9 | Failed: also `done` at 7.2 s. Caught up in 59 s. First run on its machine. |
| The same | 320,000; 100; 300,000 | 2, 1, 1 | 0.03 | 3.4 / 15.0 | 4.4 | Failed in `eu` only |
| The same | 300,000 without faults; 30; 200,000 | 2, 1, 1 | 0.33 | 219 / 233 | 4.2 | Failed; without `br`, 3.9 / 12.0 |
| The same, with a feed consumer | The same | 2, 1, 1 | 0.24 | 7.3 / 16.3 | 6.2 | Failed |
| `ae43f0f9` | 300,000; **full** | 2, 1, 1 | 0.14 | 18.2 / 74 | 4.7 | Failed: also `done` at 5.8 s in `us`. First run on its machine. |
| The same | 240,000; **full** | 2, 1, 1 | 0.01 | 1.9 / 9.5 | 5.1 | **Passed** |
| The same | 240,000; **full** | 2, 1, 1 | 0.01 | 2.5 / 10.4 | 5.1 | Failed in `eu-3` only |

A sampler read the threads' statistics and two nodes' metrics in every window. These runs did not alternate with 0.3.0.

The full runs in detail:

| Operations/s | 240,000 | 240,000 | 300,000 | 400,000 |
|---|---|---|---|---|
| Commit | `ae43f0f9` | `ae43f0f9` | `ae43f0f9` | `1cc975c1` |
| Result | **Passed** | Failed | Failed | Failed |
| Read p50; p99 | 0.8; 1.9 | 0.8; 2.5 | 0.7; 18 | 0.9; 6.4 |
| Write p50; p99; p99.9 | 2.3; 9.5; 32 | 2.4; 10.4; 32 | 2.7; 74; 1,008 | 3.1; 34; 117 |
| Longest write outage, ms | 609 | 530 | 1,238 | 608 |
| Catch-up of `eu-1`, s | 45 | 48 | 48 | 59 |
| Stall of a re-home; of a move, p99 in ms | 44; 326 | 44; 326 | 66; 348 | 62; 362 |
| Time to `done`, p99 of all moves in s | 2.9 | 3.1 | 4.5 | 7.2 |
| Shard µs per read; per write on three replicas; per cycle | 4.4; 35; 51 | 4.6; 37; 53 | 4.5; 33; 52 | 4.5; 31; 57 |
| Server cores, with [spinning](../docs/architecture.md) | 14.6 | 14.9 | 15.5 | 16.0 |
| Generator and client per operation, µs | 14.5 | 15.2 | 18.2 | 14.0 |
| Device KB per write (**missed:** the limit is 4) | 5.1 | 5.1 | 4.7 | 4.9 |

## Fourth round

The data path did not change. The stall that failed the full runs is [the machine's](write-tail.md#fourth-round-the-periodic-stall-is-the-machines), so the load was lowered.
The first row had its own machine. The others ran in this order on one, whose memory had been touched before. None had a violation or a miss.

| Version | Operations/s; nodes | Steal | p99 | Outage, ms | Shard µs per operation | Server cores | Generator µs | KB per write | Result |
|---|---|---|---|---|---|---|---|---|---|
| `e1fe4c8d` | 300,000; 2, 1, 1, pinned | 0.02 | 2.0 / 15.9 | 600 | 9.0 | 15.3 | 14.6 | 4.8 | Failed the write p99 everywhere |
| `77245fb2` | 200,000; the same | 0.04 | 2.0 / 6.2 | 525 | 11.3 | 14.7 | 17.6 | 5.4 | **Passed** |
| 0.3.0 | 200,000; 1, 1, 1 | 0.01 | 2.3 / 5.9 | 712 | 10.3 | 11.7 | 13.0 | 5.8 | **Passed** |
| `77245fb2` | 200,000; 2, 1, 1, pinned | 0.01 | 2.0 / 6.1 | 527 | 10.6 | 14.6 | 16.3 | 5.4 | **Passed** |
| `77245fb2` | The same | 0.00 | 1.9 / 5.7 | 482 | 9.8 | 14.5 | 15.4 | 5.4 | **Passed** |

0.3.0 ran once instead of three times, for lack of time. **These runs show no gain in passing load over it.** Its shard time lies within the range of the others, in another layout,
so the limit of 3% for unused features is neither shown nor refuted. The write p99 leaves room for a higher load, but none between 200,000 and 300,000/s was run on this commit.

| Missed minimum | What bounds it |
|---|---|
| 600,000/s | First the disk's periodic stall, from about 240,000/s. Then the loops: at 9 µs per operation, the two survivors of `us` would need 0.95 cores each before their cycles (extrapolated). |
| Shard time of 5.5 µs | A write takes 32 to 42 µs on three replicas, with [a flat profile](write-cost.md). |
| Generator and client, 8 µs | Not profiled again. It falls as batches grow: 15 to 18 µs at 200,000/s, and 14 at 400,000/s. |
| 4 KB per write | Each replica writes a value to its log and to its store, and a commit fills whole blocks. |
| 198 clients at 400,000/s | Not run again; nine clients fail below that load. |

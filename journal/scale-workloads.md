# Scale workloads

## Problem

`bank` on one machine has at most 200,000 customers per shard, and the full size has 1.5 M. It therefore hid the costs that
made the full size fail. `bench` could not slow, add or drain a node, and had no figure for most of the scale targets.

## Decisions

| Question | Choice | Rejected, by reasoning |
|---|---|---|
| Limits | One map of figures, and optional limits with the same names. A missing figure fails its limit. | Reporting the observed time for what never finished, which passes in a short run. |
| A slow region | Its clients stay, but the floor treats it as down. | Treating it as lost, which moves its clients and hides the slowness. Leaving the floor alone, under which a correct handover fails. |
| Heap per customer | The live bytes from `jcmd`, before and after the run. It works on old releases too. | The used heap, which includes garbage. |
| Probes | All requests that served no operation, from existing counters. | New counters, which 0.3.0 lacks. |
| Uneven jurisdictions | `local start --jurisdictions` sets the nodes per region. Its gain for `bank` is not measured. | Shards per jurisdiction: the count is one value of the whole topology. |

Unless stated, runs are on otherwise idle 32-core AMD EPYC virtual machines. No run that produced a report had a violation. Latencies are
milliseconds over the floor in the worst region, and costs are µs of shard time per read / write / cycle.

## 4 M customers

**One run each,** with heaps of 2 GiB. Four clusters ran at once on one disk. Each had three nodes on 6 cores, and its generator
could use those and 2 more. Steal was at most 0.04 cores. Release 0.3.0 (`7ccbac39`) had the new `bench`. `866ff937` has the
index outside the heap, but not the later work on loop steps and idle groups. It ran with the change that reports the index's size.

The first two rows are `scale-add-drain`. The others are one timeline of 80 s: `eu-1-0` is slow from 6 to 28 s, `eu` is killed
at 34 s and restarted, and `eu-3` is wiped at 70 s.

| Figure | 0.3.0 | `866ff937` | Minimum |
|---|---|---|---|
| Adding and draining: elections; slowest write; longest step | 49; 630 ms; not measured | 0; 85 ms; 20 to 50 ms | 0; none; 10 ms |
| Until the last replica had moved: adding; draining | 74 s; 71 s | 65 s; 47 s | |
| Heap; index outside it, per customer | 312 B; none | 115 B; 81 B | Only bounded caches; 130 B |
| Until p99 is normal beside a slow node | Not in 22 s | Not in 22 s | 15 s |
| Until a restarted jurisdiction has leaders | 29 s | 23 s | 6 s |
| Misses; elections without a fault, in that timeline | 244,956; 37 | 139,558; 0 | 0; 0 |
| Rebuild | Not finished in 100 s | 52,000 customers/s | 300,000 |
| Extra requests per operation in `scale-add-drain`, 3 clients | 0.71 | 0.66 | 0.05 with 198 |

The longest steps of `866ff937`, loading included, were a node event of 798 ms and a tick of 228 ms in the timeline with the
restart, and a peer frame of 228 ms in the other.

`scale-long-outage`, both workloads with a second failure, and the limit of `rebuild` have not been run. `scale-clients` ran only with
20,000 customers at 1,000 operations/s on a shared machine, and failed with 1.8 extra requests per operation.

## The workloads on 0.4.0

All runs here had one shard per node and heaps of 2 GiB, and shared a 32-core machine with other work, at a load average of 50 to 200. None had a violation. Those on an idle machine are marked.

| Workload | Commit | Runs | Result |
|---|---|---|---|
| `scale-slow-node` | `a668af68` | 1 | Passed: p99 was normal after 6.0 s. |
| `scale-clients` | `a668af68` | 1 | Passed: 0.012 extra requests per operation. |
| `scale-memory` | `a668af68` | 1 | Passed: 86 B of index and 73 B of heap per customer. |

### Adding and draining

Each row is one run, and includes the changes above it. Only the last passed. Adding took 30 to 61 s, and draining 21 to 52 s.

| Change | Steal | Longest steps of the measured time, in ms of CPU time | Cause |
|---|---|---|---|
| None (`a668af68`) | 3.4 | Imports 73, checkpoints 60, listings 14, a flush 18 | |
| None; with a profiler | 0.1 | Imports 31, the first tick 17, a checkpoint 16, listings 13 | The new process linked lambdas and interpreted its code. A listing encoded 8,192 customers in one step. |
| A rebuild in memory precedes the real one; listings are encoded in slices | 0.05 | One flush, 21 | The queue of changed customers, an `ArrayDeque` of up to a million references, grew. We inferred this from the code, and from steps of 12 to 27 ms on every node during every load. |
| That queue has chunks | 0.9 | The first tick 13, one import 42 | |
| The same, with larger checkpoint steps | 1.2 | The first tick 15, two imports 51 and 43, two others 11 | The first tick builds the shard's status, whose code was not linked yet. |
| The warm-up builds a status (`3f467235`) | 0.3 | At most 10 | |

On an idle machine, `b67671ed`, which has all of these changes, **failed again** with a step of 10 to 20 ms. That run did not name the step.

The warm-up delays the start of a node with an empty or distrusted disk by about 4 s. **The cause of the single imports of 40 to 50 ms is unknown,** so one pass does not show that
they are gone. We suspect the first touch of a huge page of the index. No run had an election, except the profiled one: a node died 2 s after the profiler was attached, without a message.

The timer counted all CPU time between two events as one step `sockets`. A spinning loop polls without a pause while few sockets are ready, so it showed a step of 10 ms from tick to tick, although
it would have served any socket at once. That step now ends at each poll.

One more run logged every step above 3 ms beside a profiler, at a load average of 200. Its longest step took 8.6 ms, and it had no long import. No change was measured alone.

| Step | CPU time, ms | Cause, from its samples | Change |
|---|---|---|---|
| `peer frame`, many times | 5 to 8 | An append of a backlog had 512 KiB, or about 3,000 entries. | At most 512 entries per append |
| `flush`, `node event` | 8.6; 5.3 | The first removal of a replica loaded classes and linked lambdas. | The warm-up moves a replica. |
| `peer frame` | 4.5 to 6 | The interpreter parsed a listing or a request for 8,192 copies. | None |
| An import, in earlier runs | 40 to 50 | By reading: if the thread that populates the index was late, the loop populated a huge page itself. | The loop then takes ordinary pages, and that thread starts earlier. |

| Run with these changes (`9827cb40`) | Longest steps of the measured time, in ms of CPU time | Result |
|---|---|---|
| At a load average of 55, with 0.2 cores of steal | 25 and 22, in two processes that ended them within 4 ms of each other; 17 | Failed. We infer that the machine stalled, which a guest counts as CPU time. The third step is unexplained. |
| The same with the profiler | 6.1, and three more above 4.5. All were first calls in the new process. | A time limit ended it before its report. |
| `0a797cb9`, twice, on an otherwise idle machine beside a disk test | At most 7.5 | **Both passed.** Adding took 32 and 30 s, and draining 26 and 25 s. |

### A long outage

The returning node must apply 6.4 M entries, nearly each for another customer. Rows with a `*` put as many into an outage of 120 s. Each row is one run.

| Build | Listens after, s | Entries applied per second | Caught up after, s (limit 60) |
|---|---|---|---|
| `a668af68` | 17 | Not sampled | Over 75 |
| The same * | About 17 | 110,000 | About 75 |
| Checkpoint steps of 1,024 customers in place of 256 * | 16 | 120,000 | About 69 |
| Also a faster open, and writebacks of 2 MiB (`5ded7b25`) | 12 | 65,000 to 95,000 | About 80. All processes of the machine, the generator included, also stalled for 3.5 s. |
| Also the shorter schedule below (`6bc93dc9`), at a load average of 20 to 50 | Not noted | Not noted | **59.7: passed** |
| `b67671ed` on an idle machine, beside three other clusters | 7 | Not sampled | **48.6: passed** |

The checkpoint is the bound: unsaved changes stay at two checkpoint sizes, where a follower stops applying its backlog. The store's thread and the loop take turns, and ran for
35% and 11% of the time. The process waited for a core for 60% of the time, and read nothing from the disk. We had guessed that the handovers between the threads,
and then the device, were the limit; larger steps and writebacks gained little or nothing here. Overlapping the two threads is not built.

The pacer's 40 s began when the node listened, so a start of over 20 s could never meet the limit. A follower now reports the duration of its start, and the schedule shrinks by it.
A start of up to 4 s, as in `bank` on one machine, changes nothing. That change has no measured gain of its own.

### A second failure during a merge

A leader stepped down after 2 s without a commit, also when its only reachable follower was merging. It was elected again 0.6 to 1 s later, and so on until the merge ended.
It now keeps its term while every quorum needs a follower that reports a running merge. A Raft script fails without that. Each row is one run of `scale-second-failure-merge`, and all failed.

| Build | Steal | Elections without a fault | Write outage, s | Misses |
|---|---|---|---|---|
| `b67671ed`, on an idle machine | 0.0 | 18 | 6.5 | Not noted |
| `ae43f0f9` | 0.1 | 59 | 15.1 | 192,982 |
| The same with the change | 7.2 | 0 | 16.5 | 275,826 |

The outage is the duration of the merge, which this does not shorten. A simulator script with a slow link could not show the bug, since a slow link suspends the timeout.

## A short `bank`

300,000 operations/s on 150,000 customers: 40 s of warm-up and 40 s measured, with `eu-1` paused at 15 s and restarted at 25 s.
`ca2ef329` has the fixes of 0.4.0 and the step timer. Every run failed the write p99, since the fault fills most of it. None had a miss.

| In order | Steal | Costs | Read / write p99 | Write outage, ms | Re-home stall p99, ms |
|---|---|---|---|---|---|
| 0.3.0 | No report: the host withheld 14 cores, and the run timed out | | | | |
| `ca2ef329` | 0.02 | 4.94 / 35.6 / 63 | 5.9 / 13.1 | 929 | 115 |
| 0.3.0 | 0.01 | 4.65 / 33.8 / 58 | 4.4 / 11.8 | 847 | 54 |
| `ca2ef329` | 0.02 | 5.03 / 36.6 / 64 | 5.4 / 14.8 | 718 | 95 |
| 0.3.0 | 0.01 | 4.65 / 33.9 / 58 | 4.0 / 11.7 | 829 | 55 |
| `ca2ef329` | 0.01 | 5.20 / 37.5 / 67 | 4.6 / 10.8 | 822 | 87 |

## Which commit costs what

`bank` traffic in `eu` alone: 80,000 operations/s on 30,000 customers for 24 s, with a pause of `eu-1` for 4 s. Four commits
ran at once, on 6 + 2 cores each, and changed cores between rounds. Compare only within a column of one table. In the runs with a `*`,
the generator had core 31, and the p99 was 290 to 1,080 ms, so their costs are not comparable.

| Costs | Steal 4.7 (void) | Steal 0.02 | Steal 0.17 |
|---|---|---|---|
| 0.3.0 | 6.04 / 36.7 / 77 | 4.99 / 31.0 / 60 * | 5.50 / 35.1 / 62 |
| Before the step timer | 5.76 / 34.9 / 76 | 5.07 / 33.6 / 58 | 5.39 / 31.2 / 68 * |
| `c199ca53`, step timer | 6.42 / 35.6 / 83 | 5.00 / 33.3 / 59 | 5.74 / 35.5 / 64 |
| `bddf599b`, with hybrid time | 6.06 / 34.4 / 91 * | 5.39 / 34.5 / 61 | 5.68 / 36.0 / 63 |

| Costs; write outage, ms | Steal 0.06 | Steal 0.26 | Steal 0.04 |
|---|---|---|---|
| `c689e70b`, new index | 5.59 / 37.3 / 62; 549 | 5.77 / 35.0 / 73; 680 * | 5.54 / 37.5 / 63; 704 |
| `866ff937` | 5.64 / 37.3 / 65; 676 | 5.91 / 38.3 / 68; 654 | 4.94 / 31.5 / 71; 719 * |
| Idle partitions suspended, 6 per shard | 5.73 / 38.8 / 64; 757 | 5.77 / 38.6 / 68; 668 | 5.40 / 37.0 / 62; 584 |
| The same with 64 per shard | 5.47 / 44.2 / 82; 1,321 * | 6.45 / 53.1 / 87; 884 | 5.68 / 47.2 / 73; 928 |

Two of these 24 runs passed. With five reads per write, 64 partitions cost 18 and 27% more than 6. The other differences are
within the noise of about 5%, so this did not find the cause of the short `bank`'s 5 to 12%.

## The full `bank`

0.4.0 is `b5ba9f28`, before the bounds on loop steps. 0.3.0 has only two runs.

| 300,000/s, in order | Steal, in cores | Read p50; p99 of the worst region | Write p50; p99; p99.9 | Longest write outage | Shard µs per read; write; cycle |
|---|---|---|---|---|---|
| 0.4.0 | 0.04 | 1.1; 3.9 | 3.4; 16.8; 55 | 801 ms | 5.4; 37.6; 65 |
| 0.3.0 | 0.01 | 1.0; 3.7 | 3.2; 24.3; 216 | 933 ms | 4.8; 32.5; 57 |
| 0.4.0 | 0.01 | 1.0; 3.8 | 3.2; 34.0; 630 | 945 ms | 4.9; 34.4; 59 |
| 0.3.0 | 0.01 | 1.0; 2.9 | 3.1; 14.7; 39 | 912 ms | 4.7; 32.2; 56 |
| 0.4.0 | 0.01 | 1.0; 8.1 | 3.3; 26.4; 76 | 851 ms | 5.0; 35.2; 60 |

All five failed the write p99, with a commit p99 of 5 to 7.5 ms. Many windows had a write p99 of 5 to 8, and single ones up to 667,
while the read p99 stayed below 4 in four runs. That points to the disk; it was not traced. With five reads per write, an operation took 10.8, 9.8 and 10.1 µs of shard
time, against 9.4 and 9.3: **8% more, where 3% are allowed.** Server CPU time, which includes spinning, was 40.3 to 40.9 µs in all five.
The re-home stall p99 was 51, 63 and 56 ms against 55 and 47, so the short runs exaggerated it.

## Wrong guesses

- A heap limit of 32 B per customer would cover the bounded caches. Their bounds are 512 MB of a heap of 2 GiB, so the limit
  was raised to 160 B after the run above. The figure does not separate them from what grows with the customers.
- Every node binds three ports. In a cluster of one jurisdiction it binds no border port, and `local start` waited for it.
- A generator could use the core that takes the disk's interrupts. That spoiled a quarter of the comparison.

## Last runs on idle machines

32-core AMD EPYC virtual machines, without steal. No run had a violation or an election without a fault. Six cores mean one shard and `-Xmx2g`; 20 mean default settings.

| Workload | Commit | Cores | Result |
|---|---|---|---|
| `scale-rebuild` | `e1fe4c8d` | 20 | Passed: 460,000/s, and 612,000/s with `--shards 5`. The receiver's loops were saturated. With four clusters on 6 cores each, `b67671ed` had 160,000/s. |
| `bank-rebuild.json` | `e1fe4c8d` | 20 | Passed: 671 MB/s, against 284 there. The disk writes 1,500 MB/s. |
| `scale-second-failure-merge` | `e1fe4c8d` | 20 | Failed: an outage of 13.6 s. Three shards retained the whole pause, so the region replayed the log instead of merging. |
| | `0a797cb9` | 20 | Passed: 4.0 s |
| `scale-add-drain`, twice | `0a797cb9` | 6 | Passed: steps of at most 7.5 ms; added in 30 and 32 s, and drained in 25 and 26 |
| `scale-slow-node`, `scale-clients`, `scale-memory` | `d33f071c` | 6 | Passed, beside the `kv` comparison |
| `scale-restart` | `e1fe4c8d` | 20 | Failed: leaders after 17.9 s, and 34,000 misses |
| | Shortly before `77ca1ccf` | 6 | Failed: 6.3 s, and 59,000 misses |
| | The same | 20 | Failed: 16.1 s, and 46,000 misses. The loops were idle for 4 s while the collector ran. |
| | `97a6927f`, beside the next row | 6 | Failed: 7.0 s, and 63,000 misses |
| | The same, with a generator that keeps more requests outstanding | 6 | Failed: 8.0 s, and 91,000 misses |

On 6 cores, about 2 s pass until a node opens its shards, and 3.3 s until it listens. The compiler then takes 0.8 of each node's 2 cores, beside the backlog of requests.

On 20 cores, `77245fb2` sizes a starting heap by its log. `scale-restart` still failed, with 14.8 s and 66,000 misses. The nodes listened 6.1 s after opening their shards, of which the loops were idle for 2 s.

# What the fixes cost the main job

## 0.3.0

`bank` ran with 200,000 customers at 300,000 operations/s for 120 s, with its region loss. The nodes had 20 cores of an otherwise idle
32-core virtual machine, and the generator 11. The runs alternated with 0.2.0 (`e249f43`), in the order of the tables. No run had a violation.
Latencies are over the floor, for all requests; a run passes only if every region and stream does.

| Commit | Result | Server µs per operation | Write p99, ms | Read p99, ms | Longest write outage, s | `done` p99, s |
|---|---|---|---|---|---|---|
| `e249f43` | Passed | 41.6 | 6.0 | 2.2 | 0.74 | 3.3 |
| `a8fdb8c` | Passed | 41.0 | 6.8 | 2.3 | 0.79 | 3.2 |
| `e249f43` | Passed | 40.8 | 5.7 | 2.1 | 0.66 | 3.2 |
| `a8fdb8c` | Passed | 40.5 | 6.4 | 2.1 | 0.87 | 3.2 |
| `e249f43` | Passed | 40.4 | 5.8 | 2.1 | 0.76 | 3.3 |
| `a8fdb8c` | Failed the write p99 | 40.6 | 7.0 | 2.2 | 0.73 | 3.2 |

CPU time is unchanged. The median write p99 rose by 1.1 ms. Which fix causes that was not measured; the send window between peers is a guess.

A later comparison, on a host where both versions were slower, had no violation and no miss either:

| Commit | Result | Server µs per operation | Write p99, ms | Read p99, ms | Read p99.9, ms | Longest write outage, s | `done` p99, s |
|---|---|---|---|---|---|---|---|
| `e249f43` | Failed the write p99 | 42.3 | 8.6 | 2.7 | 7.7 | 0.78 | 3.2 |
| `6c48ac0` | Failed the write p99 | 41.7 | 9.2 | 2.8 | 9.8 | 0.76 | 3.2 |
| `e249f43` | Failed the write p99 | 40.8 | 9.2 | 2.4 | 5.3 | 0.88 | 3.2 |
| `6c48ac0` | Failed the write p99 and p99.9 | 41.4 | 9.2 | 2.4 | 8.5 | 0.87 | 3.3 |
| `e249f43` | Passed | 40.6 | 7.0 | 2.0 | 5.0 | 0.76 | 3.3 |
| `6c48ac0` | Failed the write p99 | 41.3 | 9.1 | 2.4 | 8.4 | 0.74 | 3.2 |

The medians rose by 1% for CPU time, 0.6 ms for the write p99 and 3.2 ms for the read p99.9. The worst region's write p99 was 10.9 to 11.1 ms, against a limit of 10.

An earlier comparison ran while the host withheld several cores, so no run passed, and it shows no difference. The outage of 7.7 s was not explained.

| Commit | Steal, cores | Server µs per operation | Write p99, ms | Longest write outage, s | Misses |
|---|---|---|---|---|---|
| `e249f43` | 9.4 | 32.5 | 807 | 3.2 | 9,847 |
| `359b49a` | 5.9 | 37.5 | 159 | 0.89 | 0 |
| `e249f43` | 6.3 | 36.7 | 94 | 0.93 | 0 |
| `359b49a` | 7.6 | 34.9 | 279 | 7.7 | 31,444 |
| `e249f43` | 4.9 | 38.5 | 54 | 0.92 | 0 |
| `359b49a` | 3.2 | 40.3 | 24 | 0.89 | 0 |

## 0.4.0

`bank` ran for 40 s with 150,000 customers at 300,000 operations/s and its region loss, on an idle machine, in this order.
Every run missed a limit. One earlier run of `7ccbac39` timed out while the host withheld CPU time.

| Commit | Shard µs per read, write, cycle | Generator µs | Allocated bytes per operation | Write outage, ms | Re-home stall p99, ms |
|---|---|---|---|---|---|
| `ca2ef329` | 4.94, 35.6, 63.3 | 11.9 | 801 | 929 | 115 |
| `7ccbac39` | 4.65, 33.8, 57.9 | 11.6 | 775 | 847 | 54 |
| `ca2ef329` | 5.03, 36.6, 64.1 | 12.5 | 794 | 718 | 95 |
| `7ccbac39` | 4.65, 33.9, 57.9 | 11.9 | 776 | 829 | 55 |
| `ca2ef329` | 5.20, 37.5, 66.6 | 13.0 | 778 | 822 | 87 |

### The re-home stall

We found no cause in the code, and could not reproduce the difference. The first guesses were wrong: a version offset delays
only a customer with 64 uncommitted writes, the applier wakes requests and announces commits as before, a restarted node proves
its secret from its own disk, and the new election rule needs a stalled log.

Two experiments used `eu` alone, its 200 re-homes/s, the round trips of `bank`, and a silent loss and restart of `eu-1`.
Neither has the load of `bank`.

| Experiment | `7ccbac39` | `866ff937` or later |
|---|---|---|
| Simulator, one seed, 8,114 re-homes: p50 and p99 before the loss, ms | 31.6, 38.0 | 31.5, 37.9 |
| The same: stalls above 80 ms, all of them at the loss | 63 | 62 |
| Processes on a shared machine, one run of about 7,000 re-homes: p50, ms | 46.3 | 45.8 |
| The same: stalls above 70 ms | 410 | 415 |

The p99 of a short run is unstable. In the simulator, each second of outage stalls about 170 re-homes, by anything up to the
outage. Extrapolated to the outages above, 100 to 180 stalls exceed 55 ms, and the p99 is the 200th longest of 20,000. Once
other delays fill the remaining ranks, each further sample adds about 6 ms, so 55 and 115 ms are about ten samples apart, while
chance alone varies the count by twelve. A second seed moved the p99 of `7ccbac39` from 47 to 57 ms, with samples from before the
loss standing in for `us` and `br`. In the full run of 300 s, the p99 is the 1,500th longest.

Noise is thus the likely explanation, but no proof: three runs of three were worse. The report now also has
`rehome_stall_outside_loss`, which separates a slower re-home from the outage.

### Shard time

A bisection ran four clusters at once on an idle machine, each `eu` alone at 80,000 operations/s. Only one column's figures are
comparable, and their noise is about 5%. They are µs per read, write and cycle.

| Commit | Round A | Round C | Round E | Other rounds |
|---|---|---|---|---|
| `7ccbac39` | 6.04, 36.7, 77 | | 5.50, 35.1, 62 | |
| Before the step timer | 5.76, 34.9, 76 | 5.07, 33.6, 58 | | |
| `c199ca53`, the step timer | 6.42, 35.6, 83 | 5.00, 33.3, 59 | 5.74, 35.5, 64 | |
| With hybrid time, before the new index | | 5.39, 34.5, 61 | 5.68, 36.0, 63 | |
| `c689e70b`, the index outside the heap | | | | 5.59, 37.3, 62; 5.54, 37.5, 63 |
| `866ff937`, with ticks | | | | 5.64, 37.3, 65; 5.91, 38.3, 68 |

So the changes before the index cost about 3%, not 8%, and the index probably adds 4% to a write.

A review of the diffs, without a profile, found no new allocation, stream or clock reading per request in the client, the
decoder or the core. A read gained a few flag tests. A write gained 9 header bytes, two subscriber calls per replica, and one
lookup if its customer has pending writes; its commit time comes from the cached clock. The index allocates a `Customer` for
each load, and a follower decodes a whole header once only for its generation.

`GapCopies` ran streams for each partition every 50 ms, in 0.3.0 too, and now returns at once without held changes. That gain
was not measured, and is expected to be far below the noise.

## 0.5.0

`bank` ran as in "The full run" of `docs/performance.md`: 500,000 customers at 200,000 operations/s for 300 s, with its region loss. The nodes had 20 cores of an
otherwise idle 32-core virtual machine, and the generator 11. No run had a violation or a miss. Fixes after `2b9c07ce` are not measured, and this workload has no
transaction across customers, no feed and no backup agent.

| Commit | Result | Server µs per operation | Write p99, ms | Write p99.9, ms | Read p99, ms | Longest write outage, ms | `done` p99, s |
|---|---|---|---|---|---|---|---|
| `a02a399a` | Failed the read and write p99 | 74.2 | 12.5 | 29.3 | 2.4 | 515 | 2.95 |
| `2b9c07ce` | Passed | 72.2 | 6.6 | 28.2 | 1.7 | 550 | 2.97 |
| `a02a399a` | Passed | 72.4 | 4.5 | 13.6 | 1.7 | 500 | 2.93 |
| `2b9c07ce` | Passed | 72.9 | 7.7 | 29.6 | 1.7 | 539 | 2.93 |
| `a02a399a` | Passed | 72.6 | 5.5 | 17.0 | 1.7 | 500 | 2.93 |
| `2b9c07ce` | Passed | 73.7 | 6.0 | 19.2 | 1.9 | 503 | 2.95 |

CPU time is unchanged. The write tail may have risen: every run of 0.5.0 has a higher write p99 and p99.9 than both passing runs of 0.4.0. Three runs each cannot
settle that. The failure of the first run was not explained.

A second comparison has the fixes of restores, seeds and recoveries, and the client's smaller write buffers. The host withheld CPU time in half of its runs, and those failed.
The output kept for a failed run lacks its count of violations.

| Commit | CPU time withheld, s | Result | Misses | Shard µs per read, write | Write p99, ms | Write p99.9, ms | Read p99, ms | Longest write outage, ms |
|---|---|---|---|---|---|---|---|---|
| `a02a399a` | 1,803 | Failed | 1,852,322 | 5.8, 42.0 | 10,027 | 10,027 | 10,027 | 18,425 |
| `d2547a55` | 289 | Failed | 0 | 5.9, 44.0 | 35.1 | 91.1 | 3.8 | 499 |
| `a02a399a` | 2 | Passed | 0 | 4.1, 34.1 | 4.4 | 13.9 | 1.6 | 497 |
| `d2547a55` | 1,917 | Failed | 0 | 6.1, 43.9 | 27.8 | 59.1 | 6.1 | 575 |
| `a02a399a` | 117 | Passed | 0 | 4.7, 37.9 | 5.5 | 12.9 | 1.6 | 524 |
| `d2547a55` | 2 | Passed | 0 | 4.4, 36.1 | 6.5 | 13.8 | 1.7 | 502 |

Only one run of each commit had a quiet host. Between those two, a shard's time per operation rose by 6%, and the write p99 by 2.1 ms. One pair does not establish either.

A third comparison has the fixes of keys in exports, of deadlines and of full disks. No run had a violation or a miss. The host withheld CPU time in five runs, and those failed latency limits.

| Commit | Steal, cores | Result | Server µs per operation | Shard µs per read, write | Write p99, ms | Write p99.9, ms | Read p99, ms | Longest write outage, ms |
|---|---|---|---|---|---|---|---|---|
| `a02a399a` | 0.10 | Failed | 74.2 | 5.2, 41.0 | 10.3 | 37.9 | 2.1 | 497 |
| `da211302` | 0.60 | Failed | 72.8 | 5.9, 43.9 | 17.0 | 34.3 | 2.3 | 507 |
| `a02a399a` | 0.93 | Failed | 72.8 | 6.0, 44.9 | 21.9 | 43.0 | 2.8 | 521 |
| `da211302` | 1.82 | Failed | 70.7 | 5.2, 37.9 | 41.2 | 87.0 | 12.0 | 529 |
| `a02a399a` | 3.11 | Failed | 71.6 | 6.6, 43.8 | 38.7 | 73.7 | 9.4 | 530 |
| `da211302` | 0.00 | Passed | 72.0 | 4.5, 36.8 | 4.6 | 14.2 | 1.7 | 494 |

CPU time is unchanged. The tails follow the steal, so they show no difference between the commits.

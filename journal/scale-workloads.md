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

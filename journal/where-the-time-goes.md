# Where the time goes at full size

## Questions

1. Does `eu` hold with 24 M customers at 960,000 operations/s and 22 moves/s, while `eu-1` is lost and returns, on machines of which some are slow? If it does not, what fails first?
   One machine cannot answer it: the replicas take about 200 GB of disk, and the load over 60 cores. The smallest cluster that does has 15 servers of 8 cores, a `br` of three as the destination of the moves, and 12 generators of 6 cores.
2. If it holds: do all three jurisdictions hold with 60 M customers at 2.4 M operations/s and 55 moves/s? That is the main job. It needs 36 servers and 30 generators.

**`eu` held in two of its last three runs, which had different commits, and missed no request in the third. The main job does not hold yet, and the CPU time per operation is still five to six times the limit.**

## Method

Every run is listed. Each used [`bench/cluster`](../docs/benchmark.md#scripts-for-separate-machines) with values of 16 bytes, four shards per node and `memory_mib` 6,144, on shared virtual machines whose traffic is tunnelled on their own cores.
The hosts differ between runs, except that 3 and 4 ran on the same ones in turn. The `br` of runs 1 and 2 had 4 cores per node. A profiler ran on one server of run 4 for 30 s, from 262 s on.

| Run | Adds |
|---|---|
| 2 | [Leaders by load](leader-placement.md), a shorter catch-up, the new balancer and initial map, and [non-blocking reads](cold-reads.md#one-evaluation-with-non-blocking-reads) |
| 4 | Erasures beside bulk work, and shedding by the size of the overload |
| 3 and later | [Shared connections](io-threads.md) |

So only the difference between 3 and 4 is the gain of one change.

## Times

Three values are half, 90% and the last of the machines. The limits of the return are estimates: a JVM's start, and 400 MB of backlog per node at 100 MB/s. That of `done` is the residence window and three round trips across the border.

|  | Limit | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| Servers of commit |  | `7cd912c4` (0.5.0) | About `66275fd5` | `3dd0a7e0` | `dc01b46d` | `61ceb190` | `22f7b631` |
| Jurisdictions |  | `eu` | `eu` | `eu` | `eu` | All three | `eu` |
| **Holds** |  | No | No | **Yes** | **Yes** | No | No |
| Violations | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Offered operations/s; share of starved generators |  | 960,000; 16% | 960,000; 8% | 960,000; 0% | 960,000; 1% | 2,400,000; 1% | 960,000; 7% |
| Misses; misses of starved generators | 0 | 56,051; 6 | 0; 1,092,580 | 0; 0 | 0; 0 | 1,702; 0 | 0; 0 |
| Loading, s |  | 111 / 113 / 114 | 146 / 150 / 153 | 114 / 114 / 118 | 94.8 / 96.9 / 101 | 103 / 113 / 116 | 95.0 / 105 / 106 |
| Read p50; p99, ms over the floor | The echo | 10.0; 397 | 15.5; 179 | 7.5; 102 | 10.0; 147 | 7.7; 342 | 7.1; 71.7 |
| Write p50; p99 | The echo, and a sync | 24.3; 449 | 38.9; 254 | 17.4; 129 | 25.1; 169 | 18.3; 377 | 16.3; 118 |
| Bare TCP echo p50; p99 |  | 6.2; 37.4 | 9.1; 76.3 | 2.4; 18.8 | 6.1; 22.1 | 2.9; 22.8 | 2.6; 24.5 |
| Longest read; write, ms | About 500; must be 1,500 | 10,000; 10,000 | 8,678; 8,633 | 1,070; 1,125 | 1,040; 1,071 | 10,000; 10,000 | 1,655; 1,757 |
| `done` p50; p99, s | 2.3; must be 5 | 3.0; 37.5 | 3.1; 4.0 | 2.9; 3.2 | 3.0; 3.2 | 2.9; 3.5 | 2.9; 3.2 |
| Elections; handovers without a fault |  | 54; 235 | 94; 1181 | 0; 471 | 0; 472 | 0; 1324 | 0; 484 |
| `eu-1` answers, s | 2 | 9.9 / 10.3 / 10.3 | 13.9 / 19.1 / 19.1 | 8.7 / 9.2 / 9.2 | 9.0 / 9.4 / 9.4 | 8.3 / 8.9 / 8.9 | 7.9 / 8.1 / 8.1 |
| `eu-1` has caught up, s | 7 | 47.5 / 51.6 / 51.6 | 27.8 / 37.4 / 37.4 | 22.7 / 27.5 / 27.5 | 24.5 / 28.5 / 28.5 | 26.7 / 26.8 / 26.8 | 21.4 / 23.9 / 23.9 |
| `eu-1` leads its groups, s | 8 | 67.6 / 71.2 / 71.2 | 51.1 / 80.2 / 80.2 | 41.7 / 45.1 / 45.1 | 44.7 / 92.8 / 92.8 | 43.9 / 47.2 / 47.2 | 41.7 / 48.8 / 48.8 |

## The servers' cores before the loss

The limit is 7 to 8 µs per operation: the time of a model program on one machine with the same sockets, TLS and three synced copies, and without a tunnel, inserts, checkpoints or elections.
The TCP segments are those of the whole host, the tunnel's own included. Device bytes are per operation, of which a sixth are writes.

| Share of the cores; per operation | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| **Busy** | 53%; 71.0 µs | 52%; 69.5 µs | 46%; 67.6 µs | 52%; 75.4 µs | 53%; 62.3 µs | 44%; 64.3 µs |
| **In the process** | 34%; 45.8 µs | 34%; 45.6 µs | 29%; 43.1 µs | 32%; 46.1 µs | 35%; 40.9 µs | 27%; 39.6 µs |
| Shards in user mode | 18%; 24.6 µs | 19%; 25.4 µs | 15%; 21.7 µs | 18%; 26.2 µs | 17%; 20.5 µs | 14%; 20.2 µs |
| Shards in the kernel | 7%; 9.8 µs | 7%; 9.7 µs | 3%; 4.8 µs | 7%; 9.7 µs | 4%; 4.4 µs | 3%; 4.6 µs |
| Store and read threads | 4%; 5.8 µs | 4%; 5.1 µs | 4%; 5.5 µs | 4%; 5.2 µs | 5%; 5.4 µs | 3%; 4.7 µs |
| Log threads | 3%; 3.4 µs | 2%; 3.3 µs | 2%; 3.4 µs | 2%; 3.2 µs | 3%; 3.2 µs | 2%; 3.0 µs |
| Collector and compiler | 1%; 1.4 µs | 1%; 1.2 µs | 1%; 1.0 µs | 1%; 1.1 µs | 1%; 0.9 µs | 1%; 1.0 µs |
| Other threads | 1%; 0.8 µs | 1%; 0.9 µs | 5%; 6.8 µs | 0%; 0.7 µs | 5%; 6.4 µs | 4%; 6.2 µs |
| Outside the process | 19%; 25.3 µs | 18%; 23.9 µs | 17%; 24.5 µs | 20%; 29.3 µs | 18%; 21.4 µs | 17%; 24.6 µs |
| Withheld by the host | 7%; 9.7 µs | 16%; 22.0 µs | 5%; 7.7 µs | 3%; 4.2 µs | 7%; 8.4 µs | 6%; 8.1 µs |
| Idle, with a disk request | 2%; 2.2 µs | 2%; 2.1 µs | 1%; 1.3 µs | 1%; 1.3 µs | 1%; 1.3 µs | 1%; 1.3 µs |
| Idle | 38%; 51.0 µs | 30%; 40.5 µs | 48%; 70.5 µs | 44%; 64.9 µs | 39%; 45.7 µs | 50%; 72.6 µs |
| TCP segments sent and received | 3.0 | 3.3 | 2.1 | 3.7 | 1.93 | 2.3 |
| Cycles of the shards | 0.10 | 0.08 | 0.09 | 0.10 | 0.08 | 0.10 |
| Device bytes written | 605 | 346 | 375 | 340 | 344 | 337 |
| Device reads | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 |

The machines computed or sent for half of the time, and the rest was mostly idle. But the shards' loops also waited for a core for 7 to 26% of the time in run 3, beside three idle cores.
We infer that the tunnel's threads preempt the loop that has woken them.

## Why the last ones were last

| Run | Cause |
|---|---|
| 1 | The slowest survivor cost 1.7 times as much per request, was backlogged for 73 to 91% of the outage, and kept its groups. The balancer started 21 moves during the measurement, also during the outage, and erasures waited behind them. The elections that we traced followed steps that were blocked for over 300 ms. |
| 2 | Two servers lost 40% of their cores. One had shed its groups to `eu-1`, won them back in the takeover because it had the newer logs, and needed 9 s to shed them again. All but three elections were in `br`, one of whose 4-core hosts withheld up to 77%. One starved generator had all the misses. |
| 3 | It held with a server that lost 36% of its cores. |
| 4 | One returning node needed 93 s to lead all its groups. We did not trace it. |
| 5 | **The catch-up overloaded every survivor at once,** from 185 to 200 s. Each read up to 780 MB/s from its device and used 6.5 of 8 cores, its shards' queueing delay rose from 3 to 300 ms, and no group had anywhere to go. All misses followed that. A wait of 5.5 s at the takeover was not traced. One generator fell up to 7.6 s behind without steal, with both of its threads nearly saturated, which explains the waits in `us` and `br`. |
| 6 | No request missed, but writes waited up to 1,757 ms at the takeover and 1,706 ms during the catch-up. Four survivors had bursts of 32 to 61% steal. It has later changes against needless handovers, whose number did not fall. |

## What stands in the way

| Obstacle | Measurement | Next step |
|---|---|---|
| The catch-up takes the survivors' last cores. | Run 5 above. Each shard now has up to four peers in the returning region, and by the bytes read, their backlogs take separate passes over the shared log. | One pass for all peers, and a pace that follows the node's queues, not the loop's spare time. Let the survivor with more spare time send. |
| A generator's thread saturates on a slow host, and its run is judged. | 1.74 cores on two threads, of six cores | More threads where cores are idle, and a lag rule beside the steal rule |
| A read costs 10 to 12 µs, against 4.5 on one machine. | 0.57 misses of the record cache per operation. In the profile of run 4, the store's reads have 8.5% of the shards' and stores' samples, and no method of a loop has more than 4.4%. | Larger batches: a cycle has about 11 requests. |
| A write costs 47 to 67 µs on the loops of its replicas. | Run 3 | One ring for Raft, the commit and the store |
| The log's purge scans every row of its index. | 7.7% of the samples of run 4's profile, in `OwnerIndex.findBlocks` | A filter per segment |
| The start takes 9 s, and the failback 17 to 20 s after the catch-up. | Runs 3 and 5 | |

## Wrong guesses

- **That the elections of 0.5.0 came from steal.** The blocked steps had 1 to 7 ms of CPU time in some cases, and the host's sampler saw no stall above 50 ms.
- **That a `br` without load could have small machines.** It has as many partitions as `eu`, on one node per region, and its elections count too.
- **That one sleeping thread measures a host's stalls.** It ran on whichever virtual CPU was running. The sampler now has one per CPU.
- **That shared connections would cut the process's CPU time by a third, as on loopback.** The loops fell from 36 to 26.5 µs, but the I/O thread took 6 of that back.

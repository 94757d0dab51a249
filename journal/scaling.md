# Scaling to many machines

**Result.** From 9 to 81 machines, the peak goodput was 71 to 73% of linear and the sustained load 62%; the target is 80%.
One full-size run, with values of 16 bytes, answered 2,398,000 of 2,400,000 operations/s without a violation. **It did not
pass**: it failed the latency limits throughout, and the outage, stall and catch-up limits when the lost region returned.

All machines are virtual (AMD EPYC), share their hosts, and tunnel their traffic through a process on their own cores.
A fixed single-threaded loop took from 216 to 728 ms on the 81 servers. Between two idle machines, the TCP round trip was
2.1 and 3.3 ms at the median, 3.8 and 7.7 ms at p99, and at most 129 ms (two pairs). The benchmark's floor does not include
it, and a read with a residence probe pays it twice. **So no run here keeps the latency limits at any load**: at 10,000
operations/s on nine machines, read p99 was 14 ms over the floor.

## Several generators

One process offers about 250,000 operations/s on 8 cores.

| Question | Chosen | Rejected without being built |
|---|---|---|
| Shares | One population, divided by a position that follows from the popularity rank | A whole small workload per generator: 24 generators would have 240 merchants and a flatter Zipf law |
| Regions | A generator's customers are in one or two regions, like an application server's | All regions in every generator: the connections of a shard would grow with the whole fleet |
| Start time | A barrier in the records of one customer | A time on the command line: the load time is unknown, and idle machines cost as much as busy ones |
| Report | Encoded histograms in the same records; each generator merges all | Files and a merge command: one more copy between machines |

The regional shares favour batching: each region has two or three application clients, not hundreds.

## 9, 27 and 81 machines

Servers had 2 cores and 8 GiB, two shards, default partitions and G1 (`-Xms3g -Xmx3g -Xmn1g`, pre-touched, 50 ms goal).
Per nine servers there were two generators of 8 cores, 100,000 `bank` customers, 56 re-homes/s and 6 moves/s. The same 81
machines ran as nine clusters at once, then as three, then as one. The offered load rose every 10 s, per nine servers in
thousands: 10, 10, 10, 20, 20, 40, 40, then 60 to 260 by 20. The build was 5193fec; later runs add the fixes below.

*Sustained* is the highest step with a goodput of 97% of the offered load and no miss so far. *Peak* is the highest goodput
of any step. `eu` has 40% of the load and a third of the machines, so it saturates first; the peak includes `us` and `br`,
which go on rising. The ramp ended too early for the two fastest 9-machine clusters, which flatters the ratios.

| Machines | Sustained, thousand operations/s | Of linear | Peak | Of linear |
|---|---|---|---|---|
| 9 | 140, 140, 140, 160, 160, 200, 220, 220, 260 | (median 160) | 177, 209, 223, 229, 236, 236, 238, 257, 264 | (median 236) |
| 27 | 420, 420, 480 | 88% | 527, 568, 617 | 80% |
| 81 | 900, 900 | 62% | 1,508, 1,558 | 71%, 73% |

None of these runs had a violation. Saturated clusters had elections without a fault: none at 9 machines; 0, 0 and 24 at
27; 100 and 6 at 81. At 60,000 operations/s per nine servers, read p50 over the floor was 6-10, 9-11 and 13-14 ms.

What limits it:

1. **The slowest machine.** Every node gets an equal share of an open loop. The three 27-machine clusters sustained 160,
   140 and 140 per nine servers, and the slowest of their 9-machine parts 140, 160 and 140. The balancer evens out work,
   and knows nothing of capacity. This alone predicts at most 140 at 81 machines, or 88%.
2. **Fixed costs on two cores.** Near 1.1 M operations/s, an `eu` machine spent 0.6-0.9 cores in the node, 0.3 in the tunnel
   and about 0.4 elsewhere in the kernel, and lost 0.3 to its host. The tunnel took 0.19-0.27 cores in a 9-machine cluster
   at the same or a higher load. Smaller frames probably explain the step from 140 to 100, but we did not count frames. A node
   had about 830 connections; by calculation 324 are from clients, and most others are border links.
3. **Retries beyond saturation.** The generator repeats an `overloaded` request every 40-80 ms: 245 and 276 M times in the
   two runs. The goodput of `eu` then stayed between 357,000 and 508,000, against a sum of 770,000 for its nine parts in the last step.

### Failures and fixes

| Run | What happened | Change | Its own gain |
|---|---|---|---|
| 81, first; 30 s of warm-up at up to 100,000 per nine, G1 with a 10 ms goal | Misses from 540,000/s on, and a peak of 1.22 M. The node that we examined was saturated even at the lowest step, and its compiler took a quarter of its CPU time. | The gentler steps above, and a larger young generation | Not separated from the next three rows |
| The same | The balancer moved replicas **to** that node: it completed little work, so it looked idle. The map of `eu` changed 44 times in 3 minutes. | Nodes report their backlog time, and a saturated one is no target. | In the last run, one replica had moved in `eu` after 2 minutes. |
| The same | Requests for slow nodes filled a client's 100,000 slots, so the client refused those for healthy nodes too. | A partition gets at most 80% of the slots that the others leave. | Shown only by a unit test |
| The same | 79,677 `unverified_customer`: final scans timed out on a saturated node, and a generator then skips the rest of that jurisdiction. No answer was wrong, but those customers were never checked. | See the next row. | No later run had one. |
| 81, second | Loading failed. The 18,432 requests of 18 closed loops collected at the slowest cold node, and one timed out for 30 s. | Loading and the final scan adapt their concurrency. | Both later runs loaded, in 35 and 37 s. |
| 81, third and fourth (the table) | One I/O thread of a generator was 73% busy at 85,000/s. We guessed that it was the limit. | Two threads in the fourth run | None: 900,000 both times. Kept for the higher rate per generator at full size. |

Two earlier runs on nine other machines chose the shard count: two shards reached 227,000 operations/s without a miss,
and one shard 193,000. Eight-core machines would have been the better test, but 81 of them and their generators did not fit the budget.

Not tried: a balancer that takes replicas from a slow node. It needs a lasting estimate of each node's capacity, or the
node gets them back as soon as it recovers.

## Full size

A trial held one sixth of `eu` on three servers of 8 cores (five shards, G1, 10 GiB heaps): 4 M customers and 160,000
operations/s. They used 3.9 to 4.8 cores and 10.5 GB of disk each, with no violation or miss. The takeover took 1,090 ms, but
the failback to the cold JVM stalled writes for 1,773 ms. That build still handed all groups back at once.

The full-size run was made once, at b4c7d04, with ZGC.

```sh
jq 'del(.reference_cores) | .customers = 60000000 | .rate = 2400000
    | (.cohorts[].records[]?.bytes, .cohorts[].ledger.bytes) = 16' bank.json > full.json
bin/domicile bench --dir bank --workload full.json --external-faults \
  --run-name full --generator-count 24 --generator-index 0   # 0 to 23
```

| Part | Size |
|---|---|
| Servers | 57 of 8 cores and 32 GiB: 8, 6 and 5 per region of `eu`, `us` and `br`. Four shards, `memory_mib` 6144, pre-touched heaps of 12 GiB. |
| Generators | 24 of 8 cores, with heaps of 16 GiB |
| Data | 60 M customers of 33 records on average, about 1.98 B. Loading took 237 s. |
| Reduced | **Every value has 16 bytes**, to fit 24 GB of free disk per node. The nodes' files were not searched for foreign bytes. |
| Faults | All eight nodes of `eu-1`, with 8 M homes, got SIGSTOP at 120.7 s. They were killed at 180 s and started again 2 s later. |

Of 720 M requests, 587,392 were missed (0.08%). No answer was wrong, the final scan verified all 60 M customers, and all
16,228 moves reached `done`. There were 149,346 re-homes, and 127 more failed. No election was counted without a fault, but in
`eu` the count ended at 120 s.

| Time | Event | Goodput, thousand/s | Misses | Read p50 over floor | Read p99, worst region | Slowest write |
|---|---|---|---|---|---|---|
| 0-40 s | All live | 2,395-2,405 | 0 | 20-21 ms | 205-1,565 ms | 2,263 ms (`us-1`; cause unknown) |
| 40-120 s | All live | 2,399-2,401 | 0 | 17-19 | 122-212 | 658 |
| 120-130 s | `eu-1` goes silent | 2,399 | 0 | 18 | 215 | **1,318** |
| 130-190 s | Two regions of `eu` | 2,399-2,401 | 0 | 18-20 | 165-395 | 835 |
| 190-230 s | `eu-1` catches up and takes groups back | 2,388-2,413 | 1 | 20 | 281-3,916 | 13,162 |
| 230-260 s | | 2,394-2,401 | 0 | 17-20 | 342-967 | 4,552 |
| 260-300 s | One node of `eu-1` is saturated | 2,385-2,387 | 587,391 | 18 | Up to 10,000 | 14,298 |

Write p50 was 30 ms over the floor. Move stall p99 was 655 ms and its maximum 13.6 s; the time to `done` without a fault had a
p99 of 3.3 s. Re-home stall p99 was 270 ms.

Why the return failed:

- **The catch-up exceeded 60 s.** The nodes listened 17 to 26 s after the kill, of which 10 to 17 s passed before they opened
  their files (pre-touching the heap). A shard then merged its partitions one at a time, in 5 to 10 s each. On the slowest
  node, several merges started two or three times; we did not find out why. Its own partitions were merged 79 s after the kill.
- **The balancer gave that node two more replicas** while it caught up and so completed little work. From then on about 14,000
  operations/s were missed, all of `eu-1` customers. Its shards had a backlog for 48 to 95 s, against at most 20 s on the other
  seven nodes, so we attribute the misses to it. A node that is catching up is now no target either. That fix has a unit
  test and passed 2,100 simulator seeds, but **has not run at this size**.
- **Four shards were too few.** The machines were half idle while shard threads were the limit. We chose four to keep frames
  large; six would probably have been better.
- The stalls of 13 s at 210-230 s, in `eu-1` and `eu-2`, coincide with the merges and handovers. We did not find their cause.

The price of both balancer rules is that growth under heavy load can pause for a minute while a new node is cold.

### Resources per node

Ranges over the nodes, at 40,000 to 47,000 operations/s each. Cores and network include the tunnel's cost.

| Resource | All live | Survivors of the region loss | Loading |
|---|---|---|---|
| Cores, whole machine | 3.0-5.2 | 3.5-5.0 | 3.1-4.9 |
| Cores, node process | 1.8-3.6 | 2.2-3.4 | |
| Network, sent | 7-12 MB/s | 7-13 MB/s | |
| Disk writes | 14-49 MB/s | 33-47 MB/s | 110-183 MB/s |

With 3 M customers, an `eu` node had 9.0-10.0 GiB of files, 2.5-4.6 GiB of heap after a collection, and about 1,150 connections. A generator
used 3.0-5.8 cores at 100,000 operations/s. Pre-touching a fresh machine's 16 GiB for ZGC took up to 90 s.

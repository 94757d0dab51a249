# Takeover, failback and restarts

All machines were virtual, with 8 cores and 32 GiB, and lost up to 10% of their busy time to the host. Round trips were
emulated: 4, 10 and 20 ms.

## Takeover with 7 million homes

**Problem.** With nine nodes on one machine, the write outage was 1,803 ms with 7 M homes and 1,050 ms with 70,000.

**Method.** One region per machine, four shards per node, and a driver on a fourth machine, with clients in `eu-2` and
`eu-3`. Every customer had one counter and its home in `eu-1`. The driver sent 30,000 operations/s, uniformly, one `add`
to five reads, and checked each answer against the highest acknowledged value. `eu-1` was paused four times, 20 s apart.
No answer was wrong.

| Homes | Build | Slowest write of each takeover, ms |
|---|---|---|
| 7 M | 600 ms of support, G1 | 1,540, 1,098, 847, 897 |
| 7 M | 400 ms, G1, after a restart with a cold page cache | Overloaded for 40 s: 358,721 requests timed out. Then 1,658. |
| 7 M | 400 ms, ZGC, fewer heap objects in the store, background reads | 860, 755, 636, 717 |
| 7 M | The same, after a restart with an emptied page cache | 1,247, 706, 625, 665 |
| 70,000 | The same | 696, 602, 545, 560 |

The builds were not alternated, and the third row has four changes, so the table does not separate their gains.

Elections do not depend on the number of homes: they ended 400 to 550 ms after the pause. Three other things do.

- **Reads from disk.** A survivor has never read the lost region's records. Mapped reads blocked its shards: 270,000 to
  380,000 major faults per node. We found this by accident, because the idle machines had dropped their page cache. The
  store now loads such records on other threads, and the same test had about 100 major faults or fewer.
- **G1.** Young pauses averaged 46 to 58 ms with 7 M index entries, up to 115 ms.
- **The backlog.** About 13,000 requests arrive at once. We assume that the remaining 100 to 160 ms between the sizes
  are their cache misses; we did not profile it.

The first takeover of each run is the slowest, probably because these survivors had never compiled the leader's path. The
wrong guess was a scan of the index at the start of a leadership. There is none.

Without load, summed over both survivors for 3 s; medians, with the range:

| Homes | Takeovers | Syncs | Peer messages | Vote messages |
|---|---|---|---|---|
| 70,000 | 8 | 46 (46-46) | 388 (370-405) | 274 (256-291) |
| 7 M | 9 | 46 (42-46) | 401 (377-414) | 286 (263-299) |

`TakeoverCostTest` compared one takeover of each size, and failed after the timers changed, with 10 syncs against 14.
Both values occur at both sizes (504 against 504 in 40 takeovers). It now sums 30, with the same limit of 10%. Two
models that had not written the change found it as strict.

## The support time

The outage is the support time, an election, and the backlog. Support fell from 600 to 400 ms, and the pre-vote now starts
40 ms before it ends, which hides one round trip. That raised the vote messages by about a third, since the pre-vote also
goes to the dead node. The two changes were not measured apart.

A heartbeat every 50 ms leaves about 340 ms for a stall. `TakeoverTimeTest` pauses each node for 300 ms, and both
survivors in turn for 150 ms, without an election. The goal of 500 ms is missed by 45 ms at best. A support time of 350 ms
would need a shorter ping timeout in the client too, and we saw stalls of that length (below), so we did not try it.

A lease is safe only if all nodes use the same support time, so a heartbeat now names it.

## The backlog

**Problem.** Under load the outage was 0.99 s, although the elections end after 0.4 to 0.55 s. A trace of every slow call showed that the
slowest was always one of the oldest writes, with three or four attempts. It was redirected after a handover, or needed a clock reading
because a later write of its customer had overtaken it. The client had sent its whole backlog within 100 ms, so each attempt waited behind all of it.

**Method.** `bank` traffic in `eu` alone, one shard per node, on a shared 32-core machine. One run paused `eu-1` twelve times, 11 s apart, and the
client changed its policy with each takeover. The figures are the slowest call of each takeover, in ms.

| The backlog leaves | 150,000 operations/s | 180,000 operations/s |
|---|---|---|
| Twice as fast as responses arrive | 690, 611, 605, 617 | 1,153, 852, 692, 879 |
| At most twice as fast as it started | 550, 595, 559, 585 | 640, 591, 827, 632 |
| At most four times as fast | 548, 603, 558, 664 | Not run |
| **Twice as fast only while reads queue for 15 ms** | Not run | 697, 662, 644, 770 |

The first takeover of a run always had the first policy, and colder code. A fixed rate delays the newer calls by up to 300 ms even at an
idle leader, which `RoutingTest` forbids, so the last policy is used. It raised the mean wait of the delayed calls from about 340 to 400 ms.

We suspected deoptimization too. A survivor discarded 7 compiled methods in the takeover's first 600 ms, which is too few to matter.

## Failback to a new process

**Problem.** A restarted node took all its groups at once. Its optimizing compiler was then busy for 15 to 25 s, while the
shards ran slower code.

**Choice.** A shard under load takes its home groups one at a time over 30 s. It decides that itself, because only it knows
its age. A stopping leader still uses it if no other replica is ready. An idle shard takes all at once.

A local cluster with load on `eu` only, 30,000 operations/s, pre-touched ZGC heaps, three restarts per row. Each row had
its own machine, so `eu-2` and `eu-3` serve as the control.

| Ramp | Read p99 of `eu-1` over the floor, worst 2 s | Reads over floor + 5 ms in the 45 s after catching up: `eu-1` | `eu-2` and `eu-3` |
|---|---|---|---|
| None | 737, 500, 87 ms | 11.5, 4.3, 2.9% | 5.0, 1.0, 0.9% |
| 12 s | 17, 23, 14 ms | 1.2, 1.5, 0.9% | 0.7, 0.8, 0.6% |
| 30 s | 47, 135, 28 ms | 6.4, 6.1, 6.3% | 4.3, 3.6, 4.3% |

Both ramps remove most of the spike, and the machines differed too much to rank them. We kept 30 s, which covers the
compiler's busy time. On three machines, alternating in one run, the worst 2 s had 146 and 96 ms without the ramp, and 25
and 38 ms with it (82 ms once, after the ramp). There more reads exceeded 5 ms during the ramp, probably because they
crossed the tunnel to another region. None of these machines could resolve the benchmark's limit of 5 ms.

## Rolling restart

Nine nodes and the generator on one machine, 2,000 operations/s, one restart every 11 s. Each figure is the slowest
request of one run, and the columns are four machines. No request failed.

| Build | Slowest request, ms |
|---|---|
| G1 | 159, 212, 385, 284 |
| G1, classes initialized at the start | 171, 109, 151, 478 |
| ZGC, heap growing from 128 MiB | 269, 480, 279, 517; the second and fourth had elections |
| ZGC, pre-touched heap of 768 MiB | 83, 183, 140, 200 |
| ZGC, 384 MiB pre-touched (the default of `local start`) | 92, 81, 109, all on one further machine |

The shutdown was not the cause. The stalls came when the new process first served: a shard's thread read and verified some
hundred classes. `ClassPreloader` does that before the ports open, for 0.7 s of start-up. In the run with 478 ms the
machine was slow throughout. Lambdas are still linked at first use.

With ZGC, a node stalled for over 400 ms, 15 to 40 s after its start, with no long safepoint. A profile showed shards in
`fallocate` and in allocations, as the heap grew, and a pre-touched heap removed the stalls. Pre-touching cost 2 to 3 s per
GiB on these machines.

Two options were not built. A warm-up with three shards in memory would duplicate the simulator in the product. A class
archive written at exit does not help after a crash or an upgrade.

## Restart with 2 million customers

After SIGKILL, a node with four shards led its groups again in 8.5, 9.0 and 11.6 s. With a pre-touched heap of 4 GiB it took
17 to 20 s, of which 9 to 13 s passed before it opened its files. A class histogram under ZGC gave 200 B of index per
customer: 128 B for the entry, 44 B in `long[]` and 28 B in arrays of entries. The whole live heap grew by 270 B per
customer.

## Growing and shrinking

Three machines, two cores per node, 5,000 operations/s. Write p99 per 5 s was 32 to 39 ms before any change. No request
failed, and there was no election.

| Run | Worst window while growing | While shrinking |
|---|---|---|
| The three regions drain at once | 46 ms | 118 ms at the first drains, 204 ms at the last removals |
| One drain at a time | 84 ms | 301, 371 and 287 ms at each region's last removal; otherwise at most 74 ms |

This misses the limit of twice the normal p99, which an earlier run with G1 and 2,000 operations/s had met (`membership.md`).
The spike came at or just after `node remove`, seconds after the last replica had moved, and not at a region's first
removal. The logs show nothing but the removed node's exit. We did not find the cause.

### One node per machine

To separate the product from the setup, each node got a 4-core machine, with the same rate and build `290733f`. The
generator had two cores beside one remaining node, and the drain commands ran on the first machine to be removed. Each
machine recorded its steal time. All runs, in order; none had a violation, a miss or an election.

| Run | Removed last in each region | Highest steal time over 15 s | Write p99 in the worst 5 s: before, growing, shrinking |
|---|---|---|---|
| 1 | An added node | 9% | 34, 57, 45 ms |
| 2 | An added node | 17% | 35, 57, 41 ms |
| 3 | The initial node | 54% on one machine, from before the first change | 121, 175, 145 ms |
| 4, control: a region's nodes share 4 cores | An added node | 57%, and as little as 3% idle | 65, 301, 942 ms |
| 5 | The initial node | 59% on the same machine as in run 3 | 150, 1,036, 131 ms |
| 6, with an 8-core machine instead of that one | The initial node | 24% | 40, 66, 44 ms |

The spike at the last removal did not occur in runs 1, 2 and 6, so the product was left unchanged. In runs 3 and 5 the p99
fell to 33 to 40 ms once the slow machine was drained. Run 5 shows that growth can multiply the latency when a source node
is already short of CPU.

We attribute the earlier spike to the shared machines, but did not find its mechanism: the control was saturated
throughout, and the earlier build was not rerun. One guess was that a JVM's exit stalls its neighbours while the kernel
frees the pre-touched heap. Three exits with 2 GiB on an idle machine delayed no sync, page fault or timer by 20 ms.

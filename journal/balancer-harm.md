# A balancer that does no harm

## Problem

In runs at full size, the balancer caused much of the trouble that it should relieve. One run had five nodes per region in `eu`, four shards each, and 960,000 operations/s.

| Observation | Cause |
|---|---|
| Six replicas moved in the first seconds of an empty cluster. | The implicit placement put the remainders of all shards on the same nodes. |
| Two healthy nodes were halved after the bulk load, and a third during a region's return. Each would regain 10 points per hour. | Two minutes of backlog sufficed, and under a bulk load some node always has one. |
| 31 replicas moved in the next six minutes, five of them during the outage or the catch-up. In another run the three shards that got a seventh partition saturated, and a disk was left with 3 GB. | A target was judged by its node's weight and its present free space. |
| A node's partitions all had their other replicas on one node per region. | All regions took their nodes in the same order. A slow node's leaderships had two places to go. |

## Capacity

| Sign of a slow node | Result |
|---|---|
| A backlog | The old rule. It halves healthy nodes. |
| CPU time per request | Rejected. It rises as load falls, because batches shrink: the same nodes took 15 µs under load, and 30 µs between loading and the run. A reduced node would look slower for having been reduced. |
| Both, for two minutes | Chosen. A backlogged shard has its best batches, so a cost of 1.5 times the region's median is then real. |

The cost is a shard's CPU time for requests and replication, scaled by its wait for a core. A pause or a host that withholds the core shows in
neither, so a backlog counts as busy time too. The rule was replayed on the samples of that run, in windows of 30 s before the reductions:

| Node that was halved | Its cost relative to the median | New rule |
|---|---|---|
| `eu-1-2` | 1.06, 0.74, 1.27, 1.68 | No reduction |
| `eu-2-0` | 1.05, 0.33, 0.92, 1.48 | No reduction |

The capacity now falls once, by the measured factor, and not by repeated halving. It returns to 100% after three healthy minutes. That could
make a slow machine oscillate, but the admission below uses its own cost, and returns only the replicas that it can carry.

Wrong guess: the cost first had the two-minute time constant of the work rates. A node that had been saturated then stayed ineligible long after it had recovered. It now has 30 s.

## Admission

A shard survives a region's loss if its own work plus half of the lost region's, times its cost, fits into 80% of its thread. The rest is what a saturated loop spends on
sockets and timers. The estimate errs on the safe side, since a follower already applies the lost region's entries.

| Choice | Reason |
|---|---|
| The cost excludes the loop's cycles. | They fill whatever time is spare, so a new node with one partition would look half busy and get no second. |
| Drains and repairs only prefer an admitted target. | A partition with two replicas survives no loss at all, and a drain is the operator's decision. |
| Only moves for balance need room for an hour of growth. | A bulk load of 23 MB/s would otherwise block every repair. |
| A replica's weight is the mean work of its partition's three regions. | Leaderships follow load, so a node that had shed them would look light and attract replicas. |
| Balancing waits for a minute after a region has caught up. | Its nodes led their groups 20 to 68 s after that. |

## The initial map

`init` now lists the replicas, since changing the implicit formula would move the data of existing clusters. A shard's partitions are assigned in rounds of one
per node, and each round rotates the second and third region by other offsets. The offsets are selected greedily, so that all three pairs of regions use four peers evenly.
A fixed table failed on paper: no four pairs of consecutive offsets also have four consecutive differences.

Four peers are a compromise, since each one has its own frames. With regions of different sizes, a shard can have more. Moves prefer the partition and the target that even out the
spread, but balance comes first. After growth by two nodes per region and a drain, the model's shards had 3.5 to 4.5 peers on average, and single ones 2 or 7.

The default stays at six partitions per shard. More would give finer steps for leaderships, but the only measurement, with 64, cost 14 to 38% more time per write.

## Result

The same run with the new balancer and initial map moved no replica and reduced no capacity, although two of its servers lost 40% of their cores to the host. The p99 of the time to `done` fell from 37.5 s to 4.0 s.
It is one run, and its build had other changes too. No run on real processes has yet reduced a capacity or refused a target; those rules ran only in the model of the tests.

## Changed tests

| Test | Change |
|---|---|
| `NodeCapacityTest` | Its slow nodes now also have a higher cost, and it expects the new amounts and times. |
| `BalancerTest.convergesAfterRandomEditsAndFailures` | It waits for the minute after an outage. |
| `ReplacedDiskTest` | Two setups wait until the balancer has finished, which now pauses for erasures and after outages. Their checks are unchanged. |
| `InterruptedSearchIT` | It selects customers by all three replicas, which the first one no longer determines. |

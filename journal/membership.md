# The catalog and the balancer

Nodes are added, drained and lost every day, and a jurisdiction has up to 333 of them. Something must decide where
replicas go, without becoming a thing that requests depend on.

## The catalog is an ordinary customer

The map and one report per node are records of a reserved customer in a partition of its own. Consensus,
compare-and-set, takeover and the move of the catalog's own replicas then need no new code. Unfinished moves are only
entries in the map, so the balancer has no durable state, and two balancers at once are harmless.

Each node sends one transaction a second: it writes its report and reads the map's version. The version has its own
record, because the map of 333 nodes and 1,776 partitions is 221 KB of JSON. It is stored compressed, at 7.4 KB.

## Deciding that a node is dead

A node is silent while its report does not change. Timestamps in the reports were rejected because they compare two
clocks. Two further rules prevent mass rebuilds: time counts only while the balancer can read the reports, and not while
the node's whole region is down. Without the second, the first node of a returning region would find all the others dead.

## Balance

One weight per replica combines count and work, and a move must lower the sum of the squared node weights. Separate
rules for count and for load were rejected, since each can undo the other's moves. The work rate belongs to a region's
share of a partition, not to the replica: a new replica would start at zero and attract further moves.

| Attempt | Result in the model of `BalancerTest` |
|---|---|
| Weight 1 + rate / mean, margin 20% of the source's work | Wrong guess. Eight hot and eight idle partitions stopped at six hot ones against two, because the idle ones made up the weight. |
| Weight 1 + 3 × rate / mean, margin 15% | No node has more than five. With ±50% noise per second and a new balancer every 200 s, 121 of 200 runs moved replicas after settling, and 4 moved one back. |
| The margin also grows with the square root of the missing observation time | 34 of 200 runs moved late, and none moved one back. Chosen. |

The first version also evacuated region by region, so a drain could take a partition's only move ahead of a repair.

In the model with 333 nodes, nine of them dead and nine added, the balancer made 256 moves in eight rounds. A round took
3 to 16 ms after warm-up. A shard then had 2.1 peers on average and at most 6.

## `server --bootstrap` stays

`init` could format the data directories, and the copies would elect a leader unanimously. But the initial holder sets
name the initial disk id. Deploying the same files again after a disk is lost would give the new disk that id, and its
erasure statements would then cover a disk that nobody has erased or retired. Empty directories never campaign, so they
cannot start a cluster either.

## Runs on real processes

One run per row, with `bank-steady` (re-homes and moves included) and 10,000 customers at 2,000 operations/s. All nodes,
the generator and the commands shared one 8-core virtual machine. No run had a violation or a request without an answer.
None passed the benchmark's latency limits, and the last three had elections that it did not expect.

| Run | Result |
|---|---|
| `eu` grows from 3 to 9 nodes and shrinks to 3, six drains at once | No election. Write p99 per 6 s window: about 32 ms before and after, at worst 66 ms while growing and 103 ms while shrinking. Slowest write 843 ms. |
| The same, with one drain command at a time at low priority | No election. At worst 70 ms while growing and 50 ms while shrinking. Slowest write 725 ms. |
| A node is killed; dead node delay 10 s | Its four replicas were rebuilt 21 s after the kill. Slowest write 712 ms. |
| Two of the catalog's three nodes are killed; then the generator starts, and a third node is killed and restarted | 391 moves finished. Slowest write 602 ms. |
| Another region is killed during growth, and the draining node's region during a drain (500 operations/s, 4,000 customers, 8 shared cores of another machine) | Both changes resumed and finished. Slowest write 737 ms. |

The percentiles cover all three jurisdictions, so those of `eu` alone may be worse. The goal of twice the normal p99 was
missed in the worst windows. They coincide with JVMs starting on the same cores, but no run separates that from the cost
of a move.

Without load, a killed region was replaced by two new nodes. It then formed the only quorum with one other region, and
the receipt of a later move listed the retired disks. With the disks of two regions wiped, the jurisdiction stayed
unavailable, although the rule for unanimous elections had suggested that the survivor would win and serve.

## Separating the cost of a move from that of a new JVM

| Setup | Result |
|---|---|
| One 8-core machine. New nodes start on two cores of their own and join the other six after 12 s; 1,500 operations/s | Failed to separate them. Write p99 per 6 s went from about 36 ms to 376 ms, with nine elections. In a second run, a stack sampler showed busy shard threads getting 10 to 15% of a core: the six cores were saturated. |
| Three machines, two cores per node, 2,000 operations/s | No election. Write p99 per 5 s went from 31 ms to at most 55 ms while growing, and 54 ms while shrinking. One run. |

So the earlier misses were contention for cores, and the balancer was left unchanged.

## Rebuild rate

An empty node copied 26 to 39 MB/s, against 1,500 MB/s of its disk. The rate was lowest in the region with the longest
round trips, as expected from one 512 KiB request in flight per shard. Four requests in flight came later
(`move-flow-control.md`).

The first 10-minute outage did not exercise the merge: at 1,000 operations/s the leaders still had the missed entries in
memory. A second run forced it with 1,500 writes/s on an eighth of the customers.

## Names without coordination

Two disconnected jurisdictions could add the same node or region name, and then refused each other's maps for good.
Scoping names by jurisdiction would have changed about 30 look-ups, the directory layout and every command that takes a
name. Instead a new name belongs to the jurisdiction with its longest prefix among all jurisdiction and region names. The
cost is that a node added later cannot have an arbitrary name. The names given to `init` are free.

## Rebuilding from one survivor

Two empty replicas elect the survivor, but it cannot commit their disks as holders, so it sends nothing.

The first sketch only let the leader send to listed disks for a while. That is unsafe: a rebuilt replica can take over
before anyone has proposed its disk, and a leader never adds its own, so a move could finish without that disk's erasure.
The survivor therefore appends the holders to all three logs first, and sends once they are durable. No replica becomes
trusted without copying those entries. `SurvivorRebuildTest` cuts each node's power at 11 points of the rebuild.

The order is not in the random fault campaigns, because the checkers there assume that no acknowledged write is lost.

## Running the runbook

| Procedure | Observation |
|---|---|
| One, then two full ext4 volumes | Writes continued, then failed; reads continued. Service resumed within 10 s of freeing space. The runbook was wrong that erasures continue: one waited for the node that had fallen behind. A refused write takes about 4 s, because the client retries. |
| Block-level snapshot, `--restored` | The node recovered, and then served the newest value with one other region. |
| `move abort` with the destination down | The source accepted writes at once. The move stayed `aborting` until the destination returned. |
| `region recover` on about 200 MB | Serving after 8 s. A later move waited for both new disks, and finished. |

## Known limits

- A node is listed once per partition. If a move's target dies and the source is the region's only other node, the move
  stays listed until the target returns or a third node is added. The source keeps voting meanwhile.
- The balancer knows only the mean size of a replica, and moves nothing off a node because its disk is filling. A rule of
  10% free was rejected: it says nothing about whether a replica fits, and blocks small clusters on large shared volumes.
- After `region recover`, a customer stays unavailable if the survivor has a change from its new group but not the
  re-home before it. Nothing can fill that gap, and the held change also keeps that log from being truncated. This follows
  from the gap rule and was not reproduced.

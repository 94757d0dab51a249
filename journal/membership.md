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

## Known limits

- A node is listed once per partition. If a move's target dies and the source is the region's only other node, the move
  stays listed until the target returns or a third node is added. The source keeps voting meanwhile.
- The balancer knows neither the size of a replica nor free disk space.
- Two jurisdictions that cannot reach each other could each add a node of the same name from separate copies of the
  cluster directory. Each would then refuse the other's map.

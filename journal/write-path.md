# The state machine's half of a write

## Problem

A write cost 70 to 80 µs of shard time over its three replicas, against a budget of 20. The leader built messages for the request, the
result, each mutation and the change. Each replica decoded the change, encoded each mutation again, and inserted it into the customer's
sorted page, which took several dependent cache misses.

## Method

One jurisdiction of `bank` at 60,000 operations/s with 50,000 customers, with its nodes and the generator on one 8-core virtual machine.
A figure is one node's share of samples in a profile, times the shard time per write of all three. It includes re-homes and moves, and
excludes sockets and TLS. **The machine's speed varied:** one build gave 29.9 and 38.5 µs in two runs. Each figure is one run.

## Changes

| Change | Its own gain |
|---|---|
| Applying appends the encoded mutations to one ring; reads and checkpoints sort them (`e7c177a`) | Not measured alone: the host was overloaded. Afterwards, appending took about 0.5 µs per replica. |
| The change is encoded once, pending state is read from the log, and replicas apply views (`7d28f89`) | Not measured alone, for the same reason. With the first change and with Raft entries as bytes: about 36 µs. |
| The set of unfinished moves is searched only for a customer that had one (`c80ddb5`) | The search was 0.9% of the shard's time. |
| Entries are applied in batches across groups (`5bb69e2`) | 33.3 to 29.9 µs. A second pair gave 34.5 and 38.5, with 1.4 and 0.4 cores of steal. |
| A page is split without lists or recursion (`50fbcaf`) | The old method took C2 1.5 s per process, more than any other. Not measured afterwards. |
| A read searches the proposals only while a placement changes (`391d62e`) | The search was 1.0% of a survivor's time in the nine-node outage. Not measured afterwards. |

In the quietest run, 29.9 µs were 7.1 to evaluate and propose, 10.1 to apply on three replicas, 9.4 to receive peer frames, and 3.2 to
send them. **The budget is missed.** No method has more than a tenth of that. The largest parts are lookups that miss the record
cache, the cache's update on the leader, and the first touch of an entry's bytes.

A write still allocates its proposal, its deferred response and its digests. No site of those has more than 15 B per operation in a
profile of 1,200 B, most of which is the scrubber, cache misses, signatures and the store's thread.

## One hot account

At 20,000 payments/s on one account, among 100 customers, both versions delivered the load without a violation. **There was no gain.** `02d99eb` used
72 µs of shard time per payment with a p99 of 186 ms, and `391d62e` used 79 and 72 µs with 166 and 268 ms. With so few customers the scrubber hashes that
account much of the time, which was a third of a follower's time. The cause of the tail was not found.

## Designs that lost

| Design | Why |
|---|---|
| An unsorted page per customer | Not built. It still misses the cache on each replica, and the shard copies each page at a checkpoint. |
| Prefetching per group (`1b28257`), and per frame (`ec0f0cf`) | A message commits about one entry, so little overlapped, and each entry was decoded once more. Both are in the 33.3 µs above. |
| A filter of the customers that have tombstones, in place of the lookup when an entry arrives | Not built. It would save about 1 µs in a benchmark, and nothing once many customers have moved. |

## The optimizing compiler

C2 ran for 43 s in a node's first 90 s under load, and deoptimizations discarded 17 s of its results. Views inline into units of 30 to
80 KB, and one new branch discards a whole unit.

| Options | C2 time; discarded | Shard; generator, µs per operation | Read p99 with an outage, at 45,000/s |
|---|---|---|---|
| Defaults | 43 s; 17 s | 22.6; 15.9 | 92, 42, 95 ms |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 28 s; 2 s | 26.0; 17.7 | |
| `FreqInlineSize=100`, `InlineSmallCode=1000`, no unrolling or unswitching | 17 s; 4 s | 26.5; 19.4 | |
| Both | 14 s; 0.2 s | 28.6; 19.8 | 30, 24, 25 ms |

The generator did not change, so its figure shows how the machine varied. Both sets together looked best here, where the compiler competes
with the shards for cores. That was the wrong conclusion for nine nodes at 300,000/s: a read cost 7.0 µs instead of 5.2, and the survivors of the
outage saturated. Nodes use only the smaller units (`caebbc3`).

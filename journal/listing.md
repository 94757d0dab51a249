# Listing customers

## Problem

Nothing listed the customers, so an export needed a second database of ids, and a quarantined customer was known only by its digest.
A partition has three leaders, and a re-home moves a customer between them. An id is a record, not part of the index, because erasure must reach it.

## Who answers

| Option | Assessment |
|---|---|
| Each leader lists its own customers | A re-home between two leaders' answers hides or repeats a customer. Not built. |
| Each leader lists all, and the client merges by sequence number | Correct, but three times the reads, tombstones on the wire, and two thirds of the bytes between regions. Not built. |
| Any replica answers from its applied state | It can omit a new customer or list an erased one. This is the planted bug `LISTING_FROM_STALE_REPLICA`, which seed 6 revealed. |
| **Any replica answers after a read index of all three groups** | Chosen. It costs one round trip between regions, and the ids stay in the client's region. |

A step of 1 ms reads about 450 customers. With a round trip of 10 ms per step, one reader would get about 40,000 customers/s (computed).
So the client joins steps into a page and repeats the first step's commit indexes. Joining them on the shard would have left ids in a waiting request, where an erasure would have to find them.
Keeping the indexes in the cursor would have let a later page list an erased customer.

## Measurements

Nine local nodes and the client shared three cores of an AMD EPYC virtual machine, whose other cores ran builds. The idle nodes took 0.8 of those cores.
The node's CPU time is that of its whole process. Ranges are three runs. The Java runs compared the count and a checksum of the ids, and the others the count.

| Data, shards per node | Reader | Customers/s | Node CPU per customer |
|---|---|---|---|
| 1 M of one record, 1 shard | Java, 4 slices, first version | 378,000-463,000 | 2.1-2.9 µs |
| The same | With prefetched index entries | 370,000-495,000 | 1.9-3.2 µs |
| 300,000 of 1 to 29 records, 2 shards | Java, 4 slices, filling the extent cache | 358,000-519,000 | 2.8-3.4 µs |
| The same | Without filling it | 444,000-496,000 | 2.7-3.1 µs |

These two comparisons were not alternated, and both differences are within the noise. The second change is there to protect the cached extents of other requests; that effect was not measured.
[Performance](../docs/performance.md#listing) has the final figures.

| Change | Before | After |
|---|---|---|
| `--quarantined` uses the store's index instead of all headers; 1 M customers, none quarantined | 0.84-1.06 s | 27-36 ms |
| The command line reads the next page while it prints; 1 M ids, alternated | 6.6-9.6 s | 5.6-6.4 s |
| The same, with one JSON encoding per page instead of per customer | 12.4-14.1 s | 5.1-6.8 s |
| The optimizing compiler for the command line (not adopted) | 5.6-6.4 s | 7.1-8.6 s, two runs |

## What remains

The first guess was 1 µs per customer. The profile suggests a chain of cache misses: the index entry, its unsaved changes, the extent cache's map, the extent's metadata and its block.
Loading each stage for a whole batch, as requests do, might halve it. Until then, 1,000,000 customers/s needs about three shards with a core each (extrapolated).

With 18% of the store in the page cache, a restarted node listed 44,000 customers/s (one run), since each id is a random read. A file of ids in digest order would fix that, and would be one more place to erase.

`export --all` is bound by its two requests per customer, not by the listing.

## A request was answered twice

Seeds 4972, 5531 and 7713 of `ff635e11` found it. A leader without a lease waits for a heartbeat round. If the request had ended meanwhile, that round woke its task again.
`ListingTest.answersOnceIfHeartbeatRoundEndsAfterDeadline` has the script.

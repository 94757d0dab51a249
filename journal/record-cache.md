# Reads in place, and the record cache

## Problem

A read of `bank` cost 8.8 µs of shard time, against a budget of 2.5. It built about twenty protobuf objects, rebuilt the
customer's header, and followed a chain of dependent cache misses: the index, the unsaved changes, and for each run a map,
the metadata and a block. Scans were a tenth of the reads and most of the time in the store.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Decoding | Hand-written views over the protobuf bytes, compared with protobuf-java on random and damaged input. Rare commands take the same path and then parse a message. | A new encoding would change the fingerprints of stored idempotency results. |
| Unit of caching | A record, addressed by digest and key, so its misses overlap with those of the index entry | A customer: its address would depend on the index entry, and sizes range from 1 record to millions. |
| Eviction | A FIFO ring that zeroes a block of 32 KiB at a time | Overwriting entry by entry leaves the tail of a half-overwritten entry, which erasure could not find. |
| Erasure | A list per customer through its entries, limited to 2,048 | A scan of the arena, 55 times a second |
| Newest entries | One entry per customer, written through | A page that each payment invalidates: `bank` has as many payments as scans, so by calculation at most half would hit. |
| Absent keys | Copies of the runs' Bloom filters, plus a filter that mutations update | A filter built from the keys reads the whole customer. Caching the runs' metadata alone does not survive a checkpoint. |
| Followers | Cache nothing | Warm followers need three times the memory and a write-through on every replica. |

The rejected options were reasoned about, not built.

## Each change's gain

A throwaway loop passed batches of 16 encoded `bank` reads to one shard with a real store: 40,000 customers, Zipf 0.7,
three checkpoints, and unsaved changes. It has no sockets. It ran on `c9b9757` on an 8-core AMD EPYC virtual machine, with one
part switched off at a time. Figures are mean µs per read, for two periods of one process. The host is noisy, as the three
processes of the first row show. "After a sleep" parks the thread for 400 µs before each batch, as a real loop does.

| Variant | Back to back | After a sleep | Bytes allocated |
|---|---|---|---|
| Everything; first, fifth and last process | 1.4-1.5; 0.9-1.5; 0.8-0.9 | 2.0-2.2; 1.6-1.7; 1.5-1.6 | 4, all in misses |
| No record cache | 4.3-4.8 | 5.5-6.4 | 300 |
| No staged prefetch | 1.7-1.8 | 3.6-3.8 | 4 |
| No cache of the newest entries | 2.1-2.5 | 3.2-3.6 | 99 |
| The arena in a heap on small pages | 1.7-2.0 | 2.4-2.6 | 4 |
| A lease check per request | 0.9-1.0 | 1.6-1.7 | 4 |

The lease check per batch gains nothing that this loop can resolve. Batches of one cost 1.1 to 2.0 µs back to back.

With both caches emptied, as after a takeover, the first 2,000 reads cost 5 to 10 µs each, and reads 28,000 to 30,000 cost
3 to 6. While a miss still sorted the customer's unsaved changes, the first figure was 9 to 11.

Comparing keys and checking UTF-8 eight bytes at a time, with a branchless search of a bucket, gave 1.07 to 1.13 µs against
1.09 to 1.15 in five alternating periods, and no gain after a sleep. It was not kept.

## In the product

**The budget is missed.** With nine nodes at 300,000 operations/s and a region loss, `bench` reported 5.6 µs per read on
`1933628` and 5.2 on `8261cee`. That figure also holds the decoding, prefetching and routing of writes, the polls of moves,
and the encryption of full TLS records. A profile of the second run divides that time as follows:

| Part | Steady | A survivor in the outage |
|---|---|---|
| Staged loads, about 17 cache lines per read | 25% | 19% |
| Misses of the record cache | 14% | 27% |
| Sending the response, with TLS | 14% | 11% |
| Decoding | 10% | 8% |
| Polls of moves | 4% | 4% |
| Validation, routing, cache hits and encoding | 33% | 31% |

The same code costs about twice as much in a node as in the loop above. The probable cause is that sockets, TLS and other
processes displace its code and data between two small batches; a sleep alone already adds half. Few samples were in code
that C2 had not compiled: 2.5%.

## Read-ahead lost

Commit `02cf8b8` cached, at a customer's first miss, the keys that had been read for other customers, in one pass over its runs.
By estimate a pass would cost three misses and save eight. These are µs per read after the caches were emptied, in five
alternating periods of the same loop on a busy 32-core machine:

| Reads since | With read-ahead | Without |
|---|---|---|
| 0 to 16,000 | 12.7-16.0 | 5.2-7.7 |
| 32,000 to 80,000 | 6.6-8.3 | 4.0-6.1 |
| 160,000 to 320,000 | 2.8-3.3 | 3.1-3.7 |
| 320,000 to 640,000 | 1.8-2.4 | 2.5-2.7 |

It adds work when a survivor has the least time. Limited to one pass per eight lookups, it still lost early and gained less.
It did gain on another thread (`failback.md`).

## Wrong guesses

- **The lines that a write's request loads would still be cached at its commit.** They were not, and writing through cost the
  leader 4 µs per write in serial misses. Committed changes are now prefetched in stages too.
- **A key filter of 2 KiB would do.** Hot customers outgrew it, and each of their payments sorted and searched a large memtable.
  Looking up the idempotency key took 4.2 µs per payment on average, and 2.7 with a filter that is updated in place.
- **The decoder agreed with protobuf-java.** The fuzzer found that the library ignores the high bits of a length, which the
  decoder now does too, and accepts some varints of ten bytes that never end, which the decoder still refuses.
- **The store would leave its cold state by itself.** Only checks of the page cache counted toward that, and a cache hit makes
  none. Trials without a miss now count too, and every file read is checked until enough of them have hit.

# The customer index outside the heap

## The problem

A B+ tree held one object per customer: 229 bytes of heap, which no budget counted. With 3 to 4 M customers per shard:

- Heaps of 2 GiB filled during a region's outage, and at full size a major collection took 21 s.
- The tree's search was the top method of the profile, because the lookup cache in front of it ended at 1 M entries.
- Removing a partition stopped the loop for 370 to 606 ms, and a resize of the merge queue for 296 ms.
- Removed customers never left, in memory or on disk, and a listing passed each of them.

## The design

| Choice | Rejected, by reasoning | Why |
|---|---|---|
| Every header field stays in memory, without its leading zero bytes. The request offset and the commit time are differences from the latest request. | Fixed fields; or rarely used fields on disk | Fixed fields need over 130 B. Each write needs all of them, so a cold write would wait for the disk on three replicas. |
| Extendible hashing on the leading bits, with sorted chains of 0.5 to 1 entry | Open addressing; one table per partition | A chain cannot overflow, whatever the digests are, and takes 8 to 12 B per entry, not 10 to 20. The store knows no partitions, and doubling a partition's table is a long step. |
| One pool per entry size, which moves its last page into holes. Pages move into free frames in the same way. | Free lists; `malloc` per entry | All entries grow together, which would leave the smaller sizes empty for good. A dropped partition is spread over all pages. |
| A customer with work in progress is loaded into an object, and pinned. | Background threads read native entries | Entries move. This way no other thread sees native memory, and the jobs kept their logic. A change through an unloaded object throws. |
| A removal flags whole nodes. Checkpoints and purges complete it as they scan the range. | A range tombstone in the manifest | It needs no new format. |
| The cleaner drops a removal's descriptor only from the oldest segment, and sweeps all segments if many wait. | Dropping the entry after the purge | The descriptor must hide older ones at an open. Without an entry, a damaged footer could not be rewritten, and the customer would return. |
| The record cache ends its laps early as the index grows. | A fixed split; a moving gap in the ring | A fixed split of the default budget would be too small for either. A gap would release and touch memory all the time. |

The limit refuses only creations, and only at the leader. A follower cannot refuse a committed change, and a refused move would leave a tombstone anyway.

## Measurements

The machine was shared, with a load of 40 to 67 on 32 cores, so equal runs differ by up to 40%. Times are CPU times of the shard's thread.
A throwaway program drove one store of customers with one value of 16 bytes, in batches of 32 with a skew near Zipf 0.7. The lone lookups are uniform.
A write includes the shard's part of its checkpoint and cleaning. Each figure is the best of three passes of one process.

| ns | 200,000, old | New | 4 M, old | New |
|---|---|---|---|---|
| Header, in a batch | 128; 73; 134; 141 | 107; 148; 172; 115 | 1,204; 1,152 | 187 |
| Header, alone | 367; 234; 489; 471 | 366; 444; 489; 400 | 1,506; 1,406 | 617 |
| Header and record | 705; 657; 765; 818 | 625; 791; 757; 682 | 3,197; 3,052 | 1,674 |
| Write | 1,906; 2,021; 1,409; 2,021 | **2,727; 2,774; 2,596; 2,569** | 2,302; 3,153 | 2,399 |

**With few customers, a write costs each replica about 0.7 µs more.** It loads and unloads its customer, and the cleaner does so again. No method has more than 11% of that profile.

Three real nodes loaded 4 M such customers, served them, and returned each correctly. One of them then restarted alone, alternating:

| | Old | New |
|---|---|---|
| Live heap after a full collection, MB | 952; 931; 935 | 53; 53; 53 |
| Index outside the heap, per customer | | 77 B; 86 B before the restart |
| CPU seconds of the process until it listens | 20.9; 26.4; 19.9 | 19.9; 18.7; 16.9 |
| Seconds until it listens | 10.2; 10.4; 10.0 | 10.7; 10.4; 10.4 |

Under load the live heap was 516 MB, of which 369 MB were the byte arrays of caches and buffers.

Removing 250,000 of 4 M customers took 0.7 ms, and then 2,000 steps with a median of 0.22 ms and a maximum of 1.2. The first removal of
the process took 7.7 ms and had a step of 15 ms, probably from class loading and interpretation. Each removal freed 7 MB at once. Three of them stayed just below the limit that starts a sweep.

## What failed

| Attempt | Result |
|---|---|
| Slabs as `ByteBuffer`s, like the record cache | A batched header took 342 ns with 200,000 customers and 436 with 4 M, and the open 10.1 s against 5.3 s. Native addresses and prefetch loops of one load, changed together, gave 144 ns, 187 ns and 5.9 s. |
| Parsing a whole footer before loading it | Loading every 128 entries, reusing the descriptor's customer for its extents, and predicting the size of a new entry together cut the open from 5.9 to 4.6 s. |
| Keeping 262,144 idle customers loaded, not 256 | A write took 1,481 and 2,306 ns against 2,596 and 2,569. It was dropped: it takes 38 MB of heap per shard, and saves loads only for shards that nearly fit. |
| Moving the counts from the nodes to the directory | A split did not reset them, so nodes kept splitting: 94 B per customer, not 77. |

## What remains

- The heap has the directory and the page table, about 0.05 B per customer.
- It also lists the customers that are damaged, are quarantined, or have due work or unfinished moves.
- A removed customer keeps about 45 B until the cleaner drops it.
- A sweep copies the whole store once, although the cleaner might have chosen better segments.

# Change feed

## Decisions

| Question | Choice | Rejected by reasoning |
|---|---|---|
| Cursor | One time per partition, and one open window | One window for a range: a shard with a fast clock would delay events. |
| Journal key | `0xFF 'a'` and the time | `0xFF 'j'`: a restore's descending salvage would pass the whole journal. |
| Moves | They omit the journal. | Copying it: the destination sends a snapshot anyway. |
| Key in a snapshot's position | Sent only after a residence check | A session on the shard, which erasure would have to find |

Seed 9 found a cut from before another partition's first window, which omitted a departed customer. A cursor now has a start time.

## Measurements

One run each on a shared machine: three nodes of one shard, the streams of `bank` at 60,000 operations/s, 30,000 customers, one consumer.
Samples are those of the reader in a 22 s profile at 1 ms. The runs were not alternated.

| Version | Samples | Lag p50, p99 |
|---|---|---|
| A scan per customer | 2,605 | 125, 214 ms |
| Key lookups, and ticks aligned by wall time | 2,509 | 128, 241 ms |
| Also cached ids, and windows of at least 50 ms | 1,625 | 112, 179 ms |

Key lookups alone gained nothing, because the lookup of the id then sorted the unsaved changes.

Later runs compared the feed with none, at 20,000 operations/s and 20,000 customers. Nodes, generator and other jobs shared four cores.

| Pair | Server CPU without; with one consumer | Lag p50, p99 |
|---|---|---|
| 30 s | 38.6 s; 42.3 s | 132, 276 ms |
| 50 s | 59.4 s; 50.5 s | 152, 286 ms |

The other jobs changed the figures more than the feed did, so neither pair measures its cost, and the device's counters included those jobs. In the profile of the node that served the
consumer, the reader had 851 of the shard's 4,999 samples, the journal's encoding 95 and the ticks 12. The other two nodes have no reader.

One pair on a quiet machine, at 300,000 operations/s, is in [Performance](../docs/performance.md#change-feed). The whole servers used 16.6 and 17.0 cores, but spinning loops hide the cost there.
Device bytes rose by 47%, or 660 bytes per write and replica. The run was shorter than the retention, so no journal record had expired. These options were estimated, and none was built:

| Option | Estimate |
|---|---|
| No value in the journal for a put of a new key | About a sixth of the journal. A later overwrite would have to carry the old value. |
| No merges for journal records that have not expired | At best 32% instead of 47%, and nothing once the retention has passed |
| Serving changes from the retained log | No second copy, so it is the only option that can reach 20%. A replica that has merged has a hole in its log, and readers of one customer would need the log's index. |

Two leads remain in the present design. A lookup of a journal record sorts the customer's unsaved changes, although the record is in the newest of them: 262 of the 851 samples. And each journal record
counts as shadowed when it is written, so it brings forward a merge of the customer's oldest run, which cannot drop it before the retention has passed.

## One time for a jurisdiction

Cuts wait for the partition with the lowest time. In seed 143, two partitions on disjoint nodes had median clocks 8,147 s apart, so no first cut arrived.

| Option | Result |
|---|---|
| The shards of a node share their counter | Built first. It does not reach partitions without a common node: 9 of under 400 seeds with a feed still failed. Removed. |
| A reader passes the highest time of its cursor | Not built. It misses other ranges, and an edited cursor could move the time of a jurisdiction. |
| Each node's report to the catalog carries the time | Not built. It would stop with the reports on a full disk. |
| Each ticking shard exchanges its counter with the catalog's leader | Chosen. Two requests per second and shard while a feed is read, and none otherwise. |

## Storing a value once per extent

A throwaway driver applied the write mix of `bank` to one store, without pacing or purges: 9,000 customers with Zipf 0.7, written every 10 s of simulated time on average,
segments of 1 MiB, and a retention of 900 s. The figures are bytes that the store wrote per change, for one replica and without the log, which adds about 800.
A journal record had 338 B on average, or 83 B without its values. Each row is one run of a prototype.

| Design | From 60 to 360 s | From 360 to 1,200 s |
|---|---|---|
| No feed | 576 | 1,064 |
| The journal as it is | 1,936 | 3,282 |
| Journal records do not count as shadowed | 1,432 | 3,133 |
| They also refer to equal values in their extent | 1,098 | 2,435 |
| A journal without values, as a lower bound | 712 | 1,410 |

A second series had 4,500 customers, and ran until the journal had been expiring for 1,400 s:

| Design | From 60 to 360 s | To 1,200 s | To 2,400 s | Files at the end, MiB |
|---|---|---|---|---|
| No feed | 565 | 1,013 | 1,386 | 308 |
| The journal as it is | 1,953 | 3,061 | 3,897 | 606 |
| Only references to equal values | 1,438 | 2,502 | 3,395 | 552 |
| Only counted as shadowed once the customer's oldest journal record has expired | 1,433 | 2,961 | 3,896 | 599 |
| Both, as later built in `47de7b45` | 1,090 | 2,325 | 3,410 | 537 |
| References, and never counted as shadowed | 1,088 | 2,320 | 3,123 | 650 |

With the log, today's feed therefore about doubles the device bytes of a long run, by extrapolation. **Wrong guess:** that the second copy is the cost. It is 338 B, or about 25%, which is the
least that any second copy costs. Merges and cleaning then write it four to seven times over.

The best real design removes 62% of the feed's extra bytes at first, 38% later, and 19% once the journal expires. So the 47% of a run of 30 s understate the lasting cost, which the merges of the journal set.
Extrapolated, that design stays above the limit of 20%. It changes the format of extents, and had run neither in the simulator nor on a cluster, so `2a82ebb3` removed it.
Serving changes from the retained log is still not built. By calculation it would miss the limit in this benchmark too. Until the retention has passed, each log segment is new and is zeroed
first, which doubles the log's bytes. After that, each move overwrites a block of 4 KiB for each of the customer's 90 retained entries: about 400 B per write and replica at 500,000 customers,
but 3 B at 60 M.

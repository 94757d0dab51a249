# The customer-clustered record store

## Problem

A move is done only when the customer's bytes are gone from the source. In our RocksDB store a purge of 100 customers
took 0.7 s with 78 MiB of data and 3.2 s with 793 MiB (`write-ahead-log.md`), and it deletes files without overwriting
them. We need an erasure that costs as much as the customer's own bytes, on a disk that the simulator controls.

## Design

The alternatives in this table were reasoned about, not built.

| Choice | Alternative | Why |
|---|---|---|
| Every change writes a descriptor that lists all extents of the customer. | Deltas that recovery replays. | The newest descriptor wins, so checkpoint, import, merge and cleaning are atomic by one rule. It costs 32 KiB per checkpoint for a 1 GiB customer. |
| Dead extents are listed in memory, 8 B each. | Searching the footers at each purge. | A search grows with the number of segments. The cleaner bounds the lists by a second trigger on dead entries, which also bounds the restart. |
| A purge zeroes all dead extents of the customer. | Only those of older generations. | Zeroing a dead extent is always safe after a commit, so the index needs no generation per extent. |
| One background step at a time, round-robin over the jobs. | A thread per job. | No locks, and one order of descriptors. The price: a step that finds the disk full stalls all jobs. |
| A manifest with committed lengths. | Finding the end of a segment by checksums. | A torn tail and corruption are told apart exactly, and a missing file is noticed. |
| The cache holds metadata and small extents only. | Caching all blocks on the heap. | Blocks that survive a young collection lengthen it. |
| A removed customer keeps a descriptor without a header. | A range tombstone in the manifest. | It reuses the path for corrupt customers. It costs an index entry per removed digest, for good. |

## Measurements

`docs/storage.md` has the main table. All runs were on a shared 32-core machine, at load averages from 2 to 50, so tails
and import rates are noisy. The restart scenario has one record per customer; full-size customers have more footer entries.

Changes tried on 20,000 customers, three alternating runs of 12 s each, as medians in µs. None is in the product.

| Variant | Read | Missing key | Scan of ten | Verdict |
|---|---|---|---|---|
| `pread`, 4 KiB blocks, LRU | 5.5-5.7 | 3.0-3.1 | 9.7-10.0 | Kept. |
| Mapped files | 4.1-4.3 | 2.8-3.0 | 7.3-7.7 | 1.4 µs per read. Not taken, because a page fault in Java code delays safepoints for all shards once the data exceeds memory. That risk was not measured. |
| 2 KiB blocks | 4.9-5.4 | 2.7-3.1 | 10.0-10.9 | Within noise. |
| FIFO eviction (its own baseline: 5.3-6.0, 2.9-3.3) | 5.4-6.0 | 2.9-3.3 | 9.8-10.9 | No gain. |

- **Wrong guess: reads would cost about 2 µs.** A missing key rarely needs a system call and still takes 3 µs. My next
  guess is cache misses in the chain of index, memtable and one cache entry per run. It is not confirmed by counters.
- **Steady state.** After 170 s on 20,000 customers, with request ids expiring, the store took 889 MB for 450 MB of keys
  and values (1.98x, allowance included) and 188 B of index per customer. It wrote 95 MB/s and used 21% of a core in the
  background. Halving the segments from 32 MiB lowered a 12 s run from 469 MB to 436 MB.
- **Pauses of the shard's thread.** Publishing one step and planning the next takes 0.2 ms of CPU at the median and 0.6 to
  0.8 ms at p99. Each run also has a maximum of 8 to 12 ms that I did not explain. Young collections of 17 to 45 ms, with
  G1 on four processors, were longer than either.
- **Import** ran at 52 to 360 MB/s, depending on the machine's load. New segments are zero-filled on the same thread.
- **Dirty page accounting.** The kernel counts 2 to 5 MB of dirtied pages per erased customer, for 12 to 22 KB written.
  A purge of 55 ends in about 30 ms, in which this disk writes under 80 MB, so most of that cannot reach the device. I did
  not count sectors at the device, and did not try direct I/O.
- **A purge waits for the cleaner's current segment**, which now and then adds 20 MB of writes to one purge.

## What the tests found

- An idle store kept reporting capacity after another writer had filled the disk, because only steps measured the space.
  It now also measures as changes accumulate.
- Found by reading, before any test: the cleaner would have copied the stale descriptor of a customer that recovery had
  dropped, with its corrupt extents.

`SegmentStoreCrashTest` crashes a workload at each write, sync and directory operation, and crashes the recovery too.
`SegmentStoreCorruptionTest` flips a bit in every seventh byte of every file, and expects at most one affected customer.
The model comparison passed 10,000 seeds with random sizes, and 3,000 after removals were added to it. The suite caught
each of seven planted omissions: the eraser's sync, its exclusiveness, its wait for the cleaner, the cleaner's commit,
zeroing the torn tail, cache eviction, and canceling the merge of a cleared customer.

## The contest with RocksDB

RocksDB is commit `5de17b1` and this store is `8cf23c4`. They differ only in `ShardStorage`. Nine nodes shared 6 cores of
an 8-core virtual machine, and the generator had 2. The stores ran alternately, three times for 30 s each, on a new
cluster each time. Bytes are counted at the device, and sizes are sums over the nine nodes, without the logs. A miss
counts as 10 s. The warm-up of 15 to 20 s was too short for nine JVMs on six cores, so **all tails here include
compilation**, and no run met the latency limits.

| `bank`: 60,000 customers, 20,000 ops/s, 14 moves/s | RocksDB | Segments |
|---|---|---|
| Goodput, ops/s | 9,038; 10,364; 5,494 | 22,139 (with a backlog from the warm-up); 20,164; 19,953 |
| Write p99 over the floor, ms | 12,452; 12,255; 12,452 | 3,588; 979; 502 |
| Written, MB/s | 335; 400; 387 | 59; 61; 74 |
| Disk, MiB | 2,027; 2,034; 2,022 | 2,785 each |
| Restart until it listens, s | 5.1; 4.9; 4.2 | 4.7; 4.1; 4.4 |
| `done` p99, s | 18.0; 16.0; 15.7 | 4.2; 3.9; 3.3 |

For the next case, another process held memory until 1.1 GiB of page cache remained for 4.3 GiB of records. Each node
had a heap of 768 MiB and 64 MiB of store memory. So the data is four times the page cache, not four times all memory.

| 150,000 customers, 10,000 ops/s, 14 moves/s | RocksDB | Segments |
|---|---|---|
| Goodput, ops/s | 110; 153; 104 | 10,271; 9,402; 10,337 |
| Write p99 over the floor, ms | 10,027 each | 11,141; 11,862; 3,260 |
| Written, MB/s | 437; 436; 551 | 46; 42; 49 |
| Disk, MiB | 4,895; 4,941; 4,897 | 5,425 each |
| Restart until it listens, s | 5.2; 5.1; 4.6 | 4.4; 5.1; 4.2 |
| `done` p99, s | 28.7; 32.0; 23.7 | 3.4; 3.4; 3.3 |

| `merchant`: 1 M records, 10,000 ops/s, no delays | RocksDB | Segments |
|---|---|---|
| Goodput, ops/s | 10,013; 10,028; 10,029 | 10,002; 9,984; 9,989 |
| Write p99 over the floor, ms | 373; 219; 217 | 203; 291; 101 |
| Written, MB/s | 150; 145; 219 | 407; 397; 416 |
| Disk, MiB | 777; 853; 858 | 1,601; 1,601; 1,825 |
| Restart until it listens, s | 4.3; 3.8; 4.4 | 4.0; 4.5; 3.0 |
| Slowest move of the merchant to `done`, s | 11.9; 14.2; 12.3 | 11.3; 11.1; 13.8 |

The segment store ships. RocksDB takes less space everywhere, and for the merchant it writes less than half as much,
although its runs also finished fewer moves. But its purges take the CPU and the disk that the requests need, already at
a quarter of the required move rate. We did not search for the highest load that RocksDB passes, or try longer intervals
between its purges, which would trade time to `done` for goodput. The segment store's tail without page cache is bad too.
The likely cause is that a read blocks the shard's thread; that was not profiled. A later run at 3,000
ops/s did not pass either (write p99 1.6 s), so no passing load is known. The method may share the blame, because it also
evicts the JVMs' own mapped files.

# The restart of a jurisdiction

## Problem

With 4 M small customers and 2 cores per node, a jurisdiction took 23 s to accept writes again. The minimum is 6 s. Every second until a
node listens also counts against the 60 s in which a returning region must catch up.

All figures below are CPU times from a shared Intel Xeon virtual machine with a load of 45 to 90 on 32 cores. Equal runs differ by 15%, and each
figure is one run. The store had 1.8 GB, nearly all of it live, and the log 133 MB.

| Part of a start, before | CPU seconds |
|---|---|
| The shard's thread, of which 6.3 rebuilt the index | 9.0 |
| The compilers | 5.3 |
| The main thread and the preloader, until the files are opened | 3.1 |

## First changes

| Change | Its own gain |
|---|---|
| An open writes a customer's index entry once, at its final size, and appends dead extents to it in place. It loaded and unloaded a `Customer` for each. Footers are verified once instead of twice, in a reused buffer. | A program that only opens the store: 8.1 to 5.9 s |
| Other threads read and verify the footers, and touch the index's new pages | 1.1 s leave the shard's thread, by its profile |
| The parity entry records the depth of the index, so an open splits no node | 0.9 s, by the profile. The shard's thread then took 4.3 to 5.0 s for the whole start. |
| Spare segments are synced after the index is built, not before | Not measured |
| A shard with 2 M customers keeps 250,000 records in its log | Replay and filtering took 0.6 s, and applying 0.3 s. A full log was not profiled; it has four to five times as many records. |

The limit of the log applies only to large shards. With uniform writes to 2 M customers, a log of 250,000 records saves 6% of the store's writes and one of
1 M saves 21% (calculated). A `bank` shard of 200,000 customers would lose far more.

After these, `scale-restart` had leaders after 12.2 s on an idle AMD machine, with three nodes and their generator on 6 + 2 cores.

## Second changes

The same Intel machine, with three nodes on six cores of their own, and a load of 50 to 220 on the other 26. There `scale-restart` took 25.4 s before.
Each figure is one or two runs, and equal runs differ by 20%.

| Change | Its own gain |
|---|---|
| `local start` always passes `-Xms32m`. With only `-Xmx2g`, the JVM had chosen an initial heap of 2 GiB, which the heap's thread touched at once. A start now gets 1.5 times its log, here about 600 MiB, in place of twice all its files, and the recovery's allocations do not grow the heap. | The heap's thread: 2.0 to 7.0 s before, 0.5 to 0.6 s after |
| A class data sharing archive, which a node's first start creates from the list of its classes | Main thread 2.3 to 1.3 s of user time; the preloader 0.8 to 0.3 s. Creating it takes 15 CPU seconds at the lowest priority, and 76 MB. |
| An open writes an ordinary customer's entry from a view of its descriptor, without objects, and with one search of the directory. | A program that only opens the store: 4.6 to 3.9 s on its thread |
| Another thread clears and verifies the spare segments | 0.4 s leave the shard's thread, by its profile |
| The footer's bytes are prefetched before their entries are followed | 0.15 s, by the profile |
| Eight slabs of the index are populated ahead, by pooled threads | The shard's thread had waited for 0.3 s, and started threads for 0.15 s. Not measured again. |
| TLS keys go through a JKS store in memory. Netty's default, PKCS#12, ran PBKDF2 for each context. | 0.15 s of the main thread, by the profile. Every client gains it too. |
| The first expiry pass waits as long as later ones, and the warm-up until the node serves | 0.4 s and 0.2 s before the first commits, by the profile |
| A short log is not copied whole at the first tick | The longest tick fell from 330 to 160 ms |
| A shard with 2 M customers keeps 80,000 records in its log, not 250,000 | From the election until caught up: about 2.8 to 0.7 s. With uniform writes to 2 M customers, the log now saves 2% of the store's writes, not 6% (calculated). Skewed writes lose more; that is not measured. |

## Result

On the idle machine, before the shorter log and with a heap of 640 MiB, one run had caught-up leaders after **6.3 s** with 2 cores per node, and after 16.1 s with the default
of three shards on 20 cores for all nodes. Such shards have 1.3 M customers each, so their logs are not shortened.
With the shorter log, two clusters restarted side by side there after **7.0 and 8.0 s, so no run has met the minimum.** They missed 63,000 and 90,000 requests; the second had the
experimental limit described below. The three nodes of a cluster write and read back 830 MB of zeros for their spare segments, so the shared disk may explain the longer times.

On the busy machine, two runs of `scale-restart` had caught-up leaders after **8.5 and 7.6 s, which misses the minimum of 6 s.** In the first, the files were opened after
2.1 s, the last node listened after 7.6 s, and the elections followed 0.2 s later. Neither run had a violation.

**The workload also fails on misses, for a reason that a faster start does not remove.** The generator drops arrivals once 2.5 s of requests are outstanding, and
drops are exempt only until the nodes listen. All 55,515 misses of the first run were such drops, in the 3 s in which the cold nodes began to answer the backlog.
The second run had an experimental limit of 7 s. Its outage was longer than that, so it dropped 61,560 requests. It also got 61,924 `overloaded` answers, and the
last request of the backlog ended 10.2 s after the nodes listened, against 5.6 s in the first run. The generator's pauses after `overloaded` are the probable cause.

## Not built

| Option | Numbers | Why not |
|---|---|---|
| JDK 25's AOT cache, with method profiles | Main thread 1.5 s against 1.3 s with the archive; the compilers 7.7 against 7.2 s | No gain with ZGC. It also needs a training process that exits normally. |
| An archive made by the build | | It is valid for one build of the JDK only. So the first start after an upgrade has no archive. |
| Three to five times higher compilation thresholds | The compilers: 5.5 to 4.1 s | They would stay for the life of the process, and rare steps of the loop would be interpreted for longer. |
| Opening the store beside the rest of the start | At most the 2 s until the files are opened | The compilers use the second core then, and two threads that initialize the same classes can deadlock. |
| Clearing the spare segments after the start | 270 MB per node; 1.0 s of waiting on the busy machine, beside the index | Not tried. Every purge would have to wait for it, since a crash can leave contents there. |
| A stored index | At most 2.5 s, by the profile | Entries hold applied headers, not saved ones, and the cleaner moves their extents. The copy would be fuzzy, cost 80 B per customer each time, and still need the newer footers. An open would also no longer find damaged footers. |
| Decoding and packing headers on the reading threads | Up to 0.9 s, by the profile | Not tried. The second core is idle during most of the index's construction, so **it is the largest gain that remains.** |

## Wrong guesses

- That the heap's initial size came from `HeapSizer` alone. Lowering it changed nothing until the collector's log showed no collection below 1.9 GB.
- That 256 MiB suffice for a start. The replayed log took 300 MiB, and 24 collections cost 1.3 to 2.3 s.
- That 640 MiB suffice for any start. With three shards and their longer logs, the collector used 0.5 to 1.8 cores per node for 4 s, while the shards were idle.
- That `MemorySegment` accesses or the small inlining limits slow the index. `Unsafe` gained 3%, and the JVM's default limits nothing.
- That `%p` in a JVM option is the process id. It is `pid` and the id, so the first version never found its class list.
- That loading customers was most of an open. Without it the profile was flat, at 1.2 µs per customer.
- That verifying each batch just before loading it would save cache misses. It took 6.6 against 5.9 s.
- That the heap's growth is cheap. Its thread took 0.5 s right after the previous process had ended, and up to 7 s when the host had reclaimed those pages.

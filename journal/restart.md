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

## Changes

| Change | Its own gain |
|---|---|
| An open writes a customer's index entry once, at its final size, and appends dead extents to it in place. It loaded and unloaded a `Customer` for each. Footers are verified once instead of twice, in a reused buffer. | A program that only opens the store: 8.1 to 5.9 s |
| Other threads read and verify the footers, and touch the index's new pages | 1.1 s leave the shard's thread, by its profile |
| The parity entry records the depth of the index, so an open splits no node | 0.9 s, by the profile. The shard's thread then took 4.3 to 5.0 s for the whole start. |
| Spare segments are synced after the index is built, not before | Not measured |
| A shard with 2 M customers keeps 250,000 records in its log | Replay and filtering took 0.6 s, and applying 0.3 s. A full log was not profiled; it has four to five times as many records. |

The limit of the log applies only to large shards. With uniform writes to 2 M customers, a log of 250,000 records saves 6% of the store's writes and one of
1 M saves 21% (calculated). A `bank` shard of 200,000 customers would lose far more.

## Result

On an idle AMD machine, with three nodes and their generator on 6 + 2 cores, `scale-restart` had leaders after **12.2 s, which misses the minimum.** The files were opened after
4.7 s, the nodes listened after 10.4 s, and the first election followed 0.4 s later. A single node beside two running ones opened its files after 3.0 s, and listened after 6.8 s. Each is one run.
A start still takes about 16 CPU seconds on the Intel machine, so two cores cannot do it in 6 s.

## Not built

| Option | Numbers | Why not |
|---|---|---|
| A class data sharing archive for nodes | Main thread 2.2 to 1.3 s; files opened after 1.7 instead of 2.7 s. The archive has 73 MB, and takes 12 s to create. | It needs a training run for each build and JDK. A node that creates it at its first start would do so beside its first load. **It is the largest gain that remains.** |
| A stored index | At most 3 s, by the profile | Entries hold applied headers, not saved ones, and the cleaner moves their extents. The copy would be fuzzy, cost 80 B per customer each time, and still need the newer footers. An open would also no longer find damaged footers. |
| Applying saved commits before the election | At most the 0.5 s between listening and the election | All nodes listen at about the same time. |
| Decoding headers on the reading threads | 0.6 s, by the profile | On two cores the compilers use that time. |

## Wrong guesses

- That loading customers was most of an open. Without it the profile was flat, at 1.2 µs per customer.
- That verifying each batch just before loading it would save cache misses. It took 6.6 against 5.9 s.
- That the heap's growth is cheap. Its thread took 0.5 s right after the previous process had ended, and up to 7 s when the host had reclaimed those pages.

# Device bytes per write

## Problem

A write of about 400 B cost 5.8 KB at the device, over three replicas. The budget is 4 KB.

| Part | Bytes per write and replica | Source |
|---|---|---|
| Commits of the log, with headers and padding | about 600 | A block trace of `eu` at 18,000 writes/s on 60,000 customers, one run |
| The inode, which ext4 without a journal wrote in 42% of the commits | 50 | The same |
| Purges of the log; zeroing its new segments | about 120; 110 | The same. Its few customers and 60 s exaggerate both. |
| Checkpoints, with the runs that they merge | 771, of which descriptors 34 | The driver below |
| Cleaning; large merges | 635; 56 | The same. Footer entries were 12 of all these. |

## The store

A throwaway driver ran one store without pacing or purges: the write mix of `bank`, 9,000 customers, segments of 1 MiB, and rolling checkpoints
of 2.3 writes per customer. It made 72 writes per customer, like the full run at 600,000 operations/s. Each figure is one run, without its first sixth.

| Policy | Written, B | Runs of a customer that is accessed | Disk use / keys and values |
|---|---|---|---|
| Before: a run is merged when the newer ones reach half its size; 33% dead bytes | 1,462 | 2.14 | 1.72 |
| 55% dead bytes | 1,327 | 2.18 | 1.93 |
| Merged at equal size, the oldest run at twice its size; 45% | 917 | 2.96 | 1.91 |
| Also only above 6 runs; 40% | 803 | 3.86 | 1.92 |
| Only above 10 runs; 33% | 779 | 5.17 | 1.94 |

| With checkpoints of 2.7 writes per customer, as estimated for the shorter log records | | | |
|---|---|---|---|
| The policy with 6 runs | 737 | 3.83 | 1.96 |
| The same with checkpoints of twice the size (not in the product: memory and replay double) | 559 | 3.55 | 2.00 |
| All runs are merged once 25%; 33%; 40% of them are shadowed | 1,137; 935; 857 | 3.09; 3.44; 3.61 | 1.83; 1.87; 1.87 |
| 33%; 40%, with one limit for dead and shadowed bytes, more spares, and expiring records counted half | 867; 800 | 3.57; 3.73 | 1.91; 1.94 |

The product is the last row with 35%, half as many spares, and short-lived records counted in full. **Those values were not measured,** nor was the
cost of the additional runs to reads. They are the ones with which pure overwrites stay within twice their size, which no rule by run sizes alone can
tell from growth. A store that misses the page cache keeps the earlier size ratio.

**Part of the gain is temporary.** The disk first fills up to the higher limit. With 300 writes per customer, the last row wrote 1,419 B at 40%. The
earlier policy was not run that long.

**Wrong guess:** that one limit for both kinds of garbage would end the bursts in which the cleaner releases files. It still zeroed and deleted 54 of
them. With spares of up to a twelfth of the files, it deleted 1 to 6.

## The log

An entry's erasable part repeated the whole entry. It now has only the mutations, which saves about 85 B per replica, by calculation.

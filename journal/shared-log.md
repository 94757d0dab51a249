# One log for several shards

## Problem

Two shards per node were slower than one: 34,000 device writes/s, and a median commit of 1.5 ms against 0.75.

## Options

A C program models nine nodes on one disk of an 8-core virtual machine. Each commits 16 KiB per millisecond, beside 300 MB/s of
background writes. Ranges cover repeated runs; an empty cell was not recorded.

| Variant | Commit p50 / p99, ms | Cores | Requests/s |
|---|---|---|---|
| A log and a thread for each of two shards | 0.64-0.68 / 1.5-1.8 | 1.3 | 39,000 |
| One thread writes and syncs both files | 1.2 / 2.2-3.9 | | |
| `io_submit` of both writes, with `O_DSYNC` | 0.55-0.60 / 1.4-1.6 | 1.05 | |
| `io_submit` of both writes, then of both syncs | 0.55-0.62 / 1.4-2.0 | 1.5 | |
| Two regions of one file | 0.47-0.65 / 1.2-2.3 | 0.9 | |
| **One log per node** | 0.45-0.50 / 1.2-1.7 | 0.85-0.98 | 21,000 |
| One log, with `io_submit` and `O_DSYNC` (not built: outside the JDK) | 0.37 / 0.98 | | |

The kernel merges concurrent flushes into about 5,000 a second in every variant, so the cost is in the number of writes. One log
also needs no more than the documented promise of `fdatasync` for its own file.

## Result

Four shards per node on that machine, with one log each and with one in all. Each figure is one run.

| | Four logs | One log |
|---|---|---|
| Closed loop on 100,000 values, operations/s | 1,175,000 | 1,265,000 |
| Its read and write p99, ms | 11.1; 19.5 | 7.0; 13.8 |
| Its device writes/s | 24,500 | 7,600 |
| `bank` in one jurisdiction at 30,000/s: device writes/s | 12,200 | 4,600 |
| Its device bytes per write | 10.3 KB | 6.6 KB |
| Its commit threads, cores | 0.47 | 0.20 |

## Costs

- Damage to the log affects all its shards.
- An idle shard would pin old segments, so it counts its share of the whole log towards its next checkpoint.
- One thread encodes and checksums for all, so a log has at most four shards. Larger numbers were not measured.

# Baseline

Commit `d579b13efc18be46dbb76edbe55a6f4fac8c4749`, tag `baseline`: the first version that ran the whole `bank` timeline.
It stores records in RocksDB and erases by compaction.

One run on an 8-core virtual machine (AMD EPYC, 32 GiB), nodes and generator unpinned. That is a quarter of the reference
machine, so it has a quarter of the customers, re-homes and moves.

```sh
bin/domicile local start --dir D --base-port 7100
bin/domicile bench --dir D --customers 125000 --rate 5000 --output json
```

| Figure | Value |
|---|---|
| Violations, misses | 0, 0 |
| `passed` | no: the latency limits fail |
| Goodput | 5,000 ops/s |
| Operations per server CPU second | 751 |
| Read over floor, p50 / p99 / p99.9 | 3.9 / 41 / 449 ms |
| Write over floor, p50 / p99 / p99.9 | 19 / 75 / 664 ms |
| Longest write outage | 1,357 ms |
| Re-homes; stall p99 | 37,482; 152 ms |
| Moves; stall p99 | 4,105; 436 ms |
| Time to `done` with all holders up, p50 / p99 | 9.5 / 13.7 s |
| Catch-up of `eu-1` after its restart | 11.1 s |
| Elections without a fault | 0 |

The nodes used 6.7 of the 8 cores at this rate. We did not profile it; continuous compaction is the likely cause.

## What failed first

- **Full size on the shared 32-core machine** (500,000 customers, 50,000 ops/s offered). It delivered 6,000 to 28,000
  ops/s beside other work. After 160 s the nine 5 GiB ZGC heaps, the generator and other processes had exhausted the
  memory, and the machine froze for six minutes. ZGC grows to its maximum heap under allocation pressure, and its pages are
  shared memory that the kernel cannot drop.
- **The first run on the small machine** could not restart `eu-1`: an outgoing connection had taken its port. The launcher
  assumed that ephemeral ports start at 32768; there they start at 16384. It now reads the range.

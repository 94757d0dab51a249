# Figures of earlier releases

The manual had these until 0.4.0. None was measured on its index, catch-up or client.

## Moves and re-homes

Except for `large-move`, these figures are from version 0.1.0. All nine nodes shared 6 cores of an 8-core AMD EPYC virtual machine, and the load generator had the other 2. Delays were
emulated, and TLS and fsync were on. Customers and request rates are scaled down from `bank`; move rates are not. Each
row is one run unless it says otherwise. The nodes used ZGC or generational Shenandoah, unless a row names G1.

| Case | Measured | Target |
|---|---|---|
| 55 moves/s for 10 minutes, 125,000 customers, 20,000 operations/s | `done` p99 2.9 s; stall p99 303 ms, maximum 811 ms; 117 to 191 changes in progress, with no trend | 5 s; 500 ms; flat |
| The same for 5 minutes | `done` p99 3.2 s; stall p99 473 ms, maximum 1.9 s | |
| 550 moves/s for 7 minutes, 200,000 customers, 5,000 operations/s; **13 server cores**, G1, pre-touched heaps of 2 GiB | 230,766 moves; `done` p99 2.9 s; stall p99 322 ms, maximum 397 ms; 1,404 to 1,631 in progress. The servers used 7.6 cores. Other requests missed their p99 limits, at 13 ms (reads) and 23 ms (writes) | 5 s; 500 ms; flat |
| 550 moves/s for 60 s, 100,000 customers, 5,000 operations/s; **20 server cores** | 33,311 moves; `done` p99 3.0 s; stall p99 338 ms, maximum 385 ms | 5 s; 500 ms |
| Overload: 550 moves/s for 40 s, 30,000 customers, 5,000 operations/s, two runs | **Missed,** since that needs more than six cores. Moves were queued and refused, and all finished: `done` p99 66 and 68 s. Goodput was 5,024 and 4,741 operations/s, with 0 and 7% misses and a read p50 of 0.1 s | 5 s; 500 ms; flat |
| 55 moves/s and 5,000 operations/s, 20,000 against 200,000 customers | `done` median 2.8 against 2.7 s; 52 against 60 MB/s written to the device, traffic included. **Missed** on the smaller cluster, just after its start: stall p99 655 and 766 ms in two runs | Within 1.5x |
| `large-move` at 500 operations/s: 1.1 GB with one writer; nodes and generator on **8 saturated cores**, heaps of up to 2.6 GB, two moves | Cutover after about 22 and 24 s (47 MB/s), `done` after 33 s; slowest write 270 ms. **Missed:** the rate, and other customers' p99 over the floor, at 18 ms for reads and 52 ms for writes | 100 MB/s; stall of 5 s |
| A 512 MiB customer with 600 payments/s, among 6,000 operations/s | `done` after 31 s; slowest request 107 ms. **Missed:** other customers' p99 over the floor was 11 ms for reads and 35 ms for writes. On a machine whose cores were saturated, 1 GiB to `br` took 190 s | Others unaffected |
| 10,000 re-homes/s for 40 s in one jurisdiction, 60,000 customers, 2,000 operations/s | Stall p99 42 ms, maximum 84 ms; none failed | 100 ms |
| 67,000 moves waiting for a replica, 10,000 operations/s | Drained in 177 s, the last 20 s without load. The servers were saturated: 3% of the other requests missed their deadline | 300 s |
| Store size / live keys and values, after 5 minutes of the first row's load | 1.81-1.87 on three nodes, preallocated space included | 2 |

A move takes at least 2.2 s, because each node waits until no client can still rely on its confirmation of residence.
The stall is the slowest of the payments that a moving customer makes every 20 ms. To repeat the run at 550 moves/s:

```sh
taskset -c 0-5 bin/domicile local start --dir /tmp/cluster
taskset -c 6-7 bin/domicile bench --dir /tmp/cluster --workload bank-moves
```

## Changes of nodes

Except for `rebuild`, these figures are from version 0.1.0. Those runs used `bench --workload bank-steady` with fewer placement changes, emulated delays, one shard per node and
virtual machines, whose speed varied by a factor of two or more. Unless stated, they had 8 cores and the load followed a
minute of warm-up. The load was light. No request failed or got a wrong answer.

**Nine machines** with 4 cores (one had 8 in the third run), one node each, pre-touched heaps of 2 GiB. One jurisdiction,
10,000 customers, 5,000 operations/s, 40 s of warm-up. The generator used two cores of one node's machine. Three runs:

| Phase | Write p99 in the worst 5 s | Read p99 in the worst 5 s | Slowest request |
|---|---|---|---|
| Before any change | 34, 35, 40 ms | 24, 24, 27 ms | 50, 52, 56 ms |
| Growth from 3 to 9 nodes, one every 5 s | 57, 57, 66 ms | 37, 33, 43 ms | 151, 129, 134 ms |
| Drain and removal of 6, one at a time | 45, 41, 44 ms | 29, 26, 28 ms | 92, 80, 84 ms |

These runs stayed within twice the normal p99, which needs a machine per node and spare CPU time. The other runs did not:

| Setup | Write p99 in the worst 5 s: before | Growth | Drain and removal |
|---|---|---|---|
| As above, but one machine had about 50% steal time; two runs | 121, 150 ms | 175, 1,036 ms | 145, 131 ms |
| A region's nodes share one machine, two cores each; two runs | 37, 39 ms | 46, 84 ms | 204, 371 ms |
| A region's nodes share 4 cores, with up to 57% steal time | 65 ms | 301 ms | 942 ms |

In one run with two cores per node, a restart of all nine nodes had a write p99 of 49 ms and a slowest request of 131 ms.

**One machine** for nine nodes and the generator.

| Event | Load | Result |
|---|---|---|
| Rolling `local restart` | 5,000 customers, 2,000 operations/s | Slowest request of three runs with the default heaps: 92, 81 and 109 ms. No election. |
| A region returns with an empty disk | `rebuild`: 200,000 customers in one jurisdiction, 5,000 operations/s, 32 cores | 2.2 GB copied in 8.4 s, which is 260 MB/s (one run). Slowest request: 72 ms over the floor. |
| A node is down for 10 minutes | 80,000 customers in one jurisdiction, 1,000 operations/s | Of 597 MiB, it received the 47,441 log entries that it had missed and one customer (0.7 MB). Ready 3 s after it listened. |
| A node misses more than the retained log | 40,010 customers, of which 5,010 get 1,500 writes/s for 2 minutes; 30 s of warm-up | Of 629 MiB, it received 5,139 customer copies (91 MB). Ready 22 s after it listened. |

The disk wrote 1,300 MB/s and loopback carries 3,200 MB/s. A rebuild is bound by the CPU time of the receiving shard,
and pauses while that shard's checkpoints lag.
Shards rebuild independently.

### Takeover

One region per machine, four shards per node, pre-touched heaps. Each customer had one counter and its home in the region
that was paused. A separate driver sent 30,000 operations/s, uniformly, one write to five reads.

| Homes | Write outage in four takeovers | Syncs | Peer messages |
|---|---|---|---|
| 70,000 | 545 to 696 ms | 46 | 388 |
| 7,000,000 | 636 to 860 ms | 46 | 401 |
| 7,000,000, after a restart of all nodes with an empty page cache | 625 to 1,247 ms | | |

The counts are medians of eight and nine takeovers without load.

## The store

### Value sizes

These figures are from version 0.1.0. Nine local nodes share six cores and one disk, without emulated delays, and `bench` has two cores. The load is a closed
loop on `eu`, half reads and half overwrites, on customers of one record each. From 4 KiB up, the three replicas write
700 to 1,500 MB/s to the one disk.

| Value | Customers; outstanding | Operations/s | Read p99 | Write p99 |
|---|---|---|---|---|
| 16 B | 50,000; 1,024 | 79,000; 105,000 | 38; 22 ms | 58; 38 ms |
| 4 KiB | 20,000; 512 | 34,600 | 36 ms | 61 ms |
| 256 KiB | 1,000; 32 | 900 | 33 ms | 120 ms |
| 4 MiB | 60; 12 | 59; 78; 122; 128 | 57-180 ms | 0.7-1.2 s |

With the same setup, 5,000 small operations/s ran beside large ones. **A 4 MiB value delays small requests**; see
[Large values](../docs/overload.md#large-values).

| Other traffic | Small reads, p99 | Small writes, p99 |
|---|---|---|
| None, two machines | 8.3; 10.8 ms | 18; 23 ms |
| 6 reads and writes of 4 MiB per second, the same two machines | 20.5; 12.7 ms | 38; 26 ms |
| 200 scans of 128 records and 500 payments per second, on a customer of 1 M records | 4.6; 7.0 ms | 7.6; 11 ms |

The last row ran longer before its measurement, so its nodes probably had less to compile.

### Data larger than memory

| Setup | Operations/s | Read p99 over the floor | Write p99 over the floor | Limits of `bank` |
|---|---|---|---|---|
| `bank-steady` with 500,000 customers (20 GB) for 90 s. Nine nodes have 18 of 32 cores, and a `memory_mib` of 80. The stores' pages are evicted every 15 s, so at most 11% are cached. The heaps are not limited. | 30,000 | 2.8 ms | 7.1 ms | Passed |
| `bench/workloads/larger-than-memory.json` with 400,000 customers for 60 s. Each `eu` node has 4,800 MiB of data in a cgroup of 1,200 MiB, of which 720 are its heap. All processes share eight cores. | 8,000 | 7.6 ms | 15 ms | **Failed** |

Neither run had a violation. The second setup was overloaded at 20,000 operations/s, with a heap of 575 MiB.

### A long run

The mix of `bank` ran in `eu` for 25 minutes: 100,000 customers, 60,000 operations/s, 22 moves/s, and a `memory_mib` of 536.
The figures are the metrics of one node, sampled each minute from the fifth on.

| Figure | Value |
|---|---|
| Live bytes, which grow with the ledgers | From 1.6 to 2.6 GB |
| Store files / live bytes | 1.41-1.46 |
| Log; unsaved changes | 74-83 MB; 35-46 MB |
| Debt of checkpoints; of cleaning | 0.15-0.36; 0.15-0.33 |
| Resident memory, with mapped pages | From 4.3 down to 2.9 GB |
| Scrubbed | 2.2 MB per minute |
| Time to `done` over the whole run: median; p99; maximum | 2.8; 3.0; 4.2 s |
| Device bytes per write over the whole run, for three replicas | 10 KB. It is 6 KB until cleaning starts. |

The run failed the latency limits, with a p99 of about 110 ms. The generator lagged by 80 ms, and builds ran on the same machine.

## Import and export in 0.1.0

With nine local nodes and the command on one 8-core virtual machine, and values of 128 bytes, three runs each gave:

| Customers | `import`, records/s | `export`, records/s |
|---|---|---|
| 120,000 of 33 records | 197,000 to 217,000; the first import after the nodes' start, 86,000 | Not measured |
| 40,000 of 33 records | 159,000 to 184,000 | 213,000 to 256,000 |
| 200,000 of one record, which take two transactions each | 19,000 to 23,000 | Not measured |

## The store alone

Unless stated, the figures are from 8-core AMD EPYC virtual machines with ext4 and ZGC. Their hosts took up to 19% of the CPU time away,
so tails are noisy. Each figure is one run unless it lists several.

The data is in the page cache, and all three columns ran at once. The load offers 100,000 operations/s, one in six a write,
and a purge of 55 customers each second. Its reads bypass the record cache.

| | 20,000 customers of 10 KB | 200,000 customers of 10 KB | One customer of 1 M records, 1 GB |
|---|---|---|---|
| Read, median | 3.8 µs | 5.0 µs | 14 µs |
| Read of a missing key, median | 2.8 µs | 3.8 µs | 8.7 µs |
| Reverse scan of ten, median | 11 µs | 10 µs | 32 µs |
| Write, median | 1.0 µs | 1.0 µs | 0.9 µs |
| Operations/s reached | 100,000 | 100,000 | 57,000 |
| Purge under load, median | 78 ms | 44 ms | |
| Purge without load | 45-105 ms for 55 | 41-58 ms for 55 | 4.1 s |
| Bytes written per erased customer | 17-21 KB | 12-14 KB | 1.4 GB |
| Disk use / keys and values | 1.7 | 1.2 | 1.6 |

Disk use includes a fixed allowance of up to five segments, but not the 64 spare bytes per customer.
Customers with one small record take about 260 B each on disk, nearly all of it metadata.

To repeat a measurement, with the scenario `bank`, `merchant` or `restart`, a count, and the seconds of load:

```sh
mvn -q -pl storage -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -Xms4g -Xmx4g -XX:+AlwaysPreTouch -XX:+UseZGC -XX:+UseCompactObjectHeaders \
  -cp "storage/target/classes:storage/target/test-classes:$(cat storage/target/classpath)" \
  io.domicile.storage.segment.SegmentStoreBenchmark /tmp/new-directory bank 20000 20
```

## Many machines in 0.1.0

The machines are AMD EPYC virtual machines on shared hosts. Their network adds a round trip of 2-3 ms, which is not in the floor.
**No load kept the latency limits on them.** The [journal](scaling.md) has the commands and the failed runs.

| 2-core servers, with G1 | Sustained operations/s | Of linear (target 80%) |
|---|---|---|
| 9 (nine clusters) | 140,000 to 260,000; median 160,000 | |
| 27 (three clusters) | 420,000; 420,000; 480,000 | 88% |
| 81 (two runs) | 900,000; 900,000 | **62%** |

*Sustained* means at least 97% answered and no miss. The slowest machine bounds a cluster.

One run at full size used 57 servers of 8 cores and 32 GiB, 60 M customers and about 1.98 B records. **Values were shrunk to
16 bytes**, and files were not searched. It answered 2,398,030 of 2,400,000 operations/s with no violation, and a silent
region with 8 M homes stalled writes for 1,318 ms. **It did not pass:** the read p50 was 19 ms over the floor, and when the region
returned, catch-up took 79 s, writes stalled for up to 14 s, and 0.08% of the requests were missed.

### Sizing

For 60 M customers and 2.4 M operations/s, split 40/35/25. This size carried the rate in the run above. **No size is known
to keep the latency limits at that rate.**

| | `eu` | `us` | `br` | Basis |
|---|---|---|---|---|
| Nodes per region | 8 | 6 | 5 | Measured |
| Customers per node | 3.0 M | 3.5 M | 3.0 M | Computed |
| Operations/s per node | 40,000 | 47,000 | 40,000 | Measured |

| Per node | Provision | Basis |
|---|---|---|
| Cores | 8 | Measured: 3.0 to 5.2 in use, with four shards |
| Heap | 12 GiB | Measured: 2.5 to 4.6 GiB live, of which the index, now outside the heap, had about 0.7 |
| `memory_mib` | 300 per million customers, and at least 2,048 | Extrapolated: half of it holds an [index](../docs/storage.md#index) of 150 B per customer. Small customers take 86 B. |
| Memory | 64 GiB | Extrapolated: the page cache should hold about 37 to 43 GB of data, at 10 KiB per customer |
| Disk | Twice the contents, plus ledger growth; about 90 MB/s of writes | Extrapolated |
| Network | About 45 MB/s sent | Extrapolated |

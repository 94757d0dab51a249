# Comparing with RheaKV and etcd

The target is 5 times RheaKV's `kv` operations per server CPU second. The ratio was 1.05 at `7e67a02` (1.06, 1.05 and 0.92 by
round), to which the first four sections refer, 1.5 to 1.6 at `1ff30ee`, 1.9 at `7174196` after a longer warm-up, 2.0 to 2.4 at `54f88f10`, and 2.5 to 2.8 at `d33f071c`. The method and the hardware are in [docs/comparison.md](../docs/comparison.md).

## Design

- One Maven module per store. JRaft needs protobuf 3.5 and Netty 4.1, and Domicile uses protobuf 4 and Netty 4.2.
- The stores do not share a version scheme, so values carry a write id and the driver checks staleness from its own
  event order. This is weaker than a linearizability search: it does not check the order of overlapping writes.
- RheaKV's best configuration is the reference, although it keeps its state in memory only (log and snapshots are on
  disk). Against RocksDB and 3 groups, the ratio is 1.8.

## Tuning

Single runs of 8 s. Treat differences under 15% as noise. Domicile is `d8a8176`, and a few commits older in the two runs
with 10 s of warm-up.

| Store | Settings | Outstanding | Warm-up, s | Operations/s | Per CPU second |
|---|---|---|---|---|---|
| Domicile | 2 shards | 4,096 | 10 | 106,000 | 18,900 |
| | 2 shards | 16,384 | 10 | 202,700 | 38,100 |
| | 2 shards | 16,384 | 25 | 261,400 | 55,100 |
| | 1 shard | 16,384 | 25 | 296,200 | 65,100 |
| | 2 shards, heap pre-touched | 16,384 | 25 | 271,800 | 57,300 |
| | 2 shards, 2 client I/O threads | 16,384 | 25 | 285,600 | 53,700 |
| | 2 shards | 65,536 | 25 | 248,700 | 54,900 |
| RheaKV | RocksDB, 3 groups, batch 100, 4 RPC threads | 4,096 | 10 | 108,100 | 22,500 |
| | Memory, 3 groups, batch 100, 4 RPC threads | 4,096 | 10 | 154,900 | 32,000 |
| | RocksDB, 3 groups, batch 100 | 4,096 | 10 | 105,500 | 21,400 |
| | Memory, 3 groups, batch 100 | 4,096 | 10 | 162,800 | 33,000 |
| | Memory, 1 group, batch 100 | 4,096 | 10 | 194,900 | 45,500 |
| | Memory, 3 groups, batch 1,000 | 4,096 | 10 | 165,900 | 32,100 |
| | Memory, 1 group, batch 1,000 | 4,096 | 10 | 201,700 | 49,300 |
| | Memory, 3 groups, batch 1,000 | 16,384 | 10 | 187,600 | 37,600 |
| | RocksDB, 3 groups, batch 1,000 | 16,384 | 10 | 149,200 | 29,900 |
| | Memory, 1 group, batch 1,000 | 16,384 | 25 | 229,300 | 50,400 |
| | The same, 8 RPC threads, heap pre-touched | 16,384 | 25 | 216,000 | 48,500 |
| | RocksDB, 1 group, batch 1,000 | 16,384 | 25 | 116,500 | 30,700 |
| | Memory, 1 group, batch 1,000 | 65,536 | 25 | request timeout | |
| etcd | Leader | 1,024 | 10 | 12,000 | 2,360 |
| | Leader | 4,096 | 3 | 10,200 | 1,900 |
| | All nodes | 1,024 | 3 | 9,000 | 1,610 |

## Wrong guesses and failures

- A warm-up of 10 s was too short for Domicile: each node's C2 compiler had used 20 s of CPU and was still active.
  80 s gave no more than 25 s. In one of the short runs, a peer link missed its 1,500 ms acknowledgement timeout.
- One shard per node looked 18% cheaper. Three longer runs gave 54,600 on the other machine, where RheaKV was 5% slower.
- Pre-touching the heap should have removed page faults. It changed little.
- Four RPC threads made RheaKV log that its pool was exhausted; 32 did not change the result.
- One further RheaKV run with the final settings ended with a request timeout after 30 s. The cause is unknown.
- The collector changed to G1 after the alternating runs. Three runs gave 51,500, 40,100 and 53,600 per CPU second. The
  second had a get p99 of 606 ms, for an unknown reason.
- etcd is far below the 5,100 per CPU second that 3.5.16 reached in an earlier trial on other hardware. 3.4.16 was the
  newest conda-forge build available, and `GOGC` was not varied.

## Where Domicile's CPU goes

An operation costs 18 µs of server CPU; the target needs under 4 µs. `perf` on the six server cores, `eac1702` (G1),
20 s after a long warm-up:

| Threads | Share of six cores |
|---|---|
| Shard event loops | 40% |
| Garbage collection (G1 refinement alone: 13%) | 25% |
| Record store | 10% |
| Log commit and maintenance | 5% |
| Compiler | 1% |
| Idle | 16% |

The native TLS library takes 1%. Without any garbage collection the ratio would be about 1.5 (extrapolated), so the
event loops must get cheaper too. RheaKV merges many operations into one multi-key request and one log entry, while
Domicile handles each as a transaction on its own customer.

## Second comparison

[The request path](request-path.md) lists the changes in between. Single runs at `c726087`, per CPU second: Domicile 70,400
with 2 shards, 69,700 with 1, 67,400 with 1 and 4,096 requests outstanding, and 102,900 with 1 and Parallel GC; RheaKV 46,900.

- Two of eight alternating in-memory RheaKV runs failed. Their drivers logged `Connection is null when do check`; the cause
  was not investigated.
- Domicile's runs vary more than RheaKV's: 69,300 to 99,000 on one machine within ten minutes.
- The YCSB binding loaded 1,000 rows and ran 2,000 operations, and every read passed its integrity check.

Medians of alternating runs at `1ff30ee`, on two other machines than those of the third comparison. etcd had 1,024 requests outstanding.

| Machine | Store | Operations/s | Per server CPU second | Server cores | Get p50 / p99, ms | Put p50 / p99, ms |
|---|---|---|---|---|---|---|
| A | Domicile | 444,100 (385,100-464,100) | 81,700 (71,800-84,300) | 5.4 | 30 / 165 | 39 / 177 |
| A | Domicile, Parallel GC, 1 shard per node | 414,700 (411,400-445,100) | 96,200 (96,200-103,700) | 4.3 | 31 / 140 | 39 / 150 |
| A | RheaKV 1.3.15, in memory, 1 group | 225,400 (219,800-226,400) | 50,000 (48,000-52,800) | 4.4 | 72 / 157 | 50 / 165 |
| A | etcd 3.4.16 | 11,400 (11,300-12,200) | 2,140 (2,090-2,210) | 5.5 | 51 / 307 | 40 / 276 |
| B | Domicile | 435,900 (356,600-522,300) | 78,900 (69,300-99,000) | 5.4 | 32 / 144 | 41 / 158 |
| B | RheaKV, in memory, 1 group | 237,600 (236,700-249,600) | 54,100 (53,500-57,200) | 4.4 | 69 / 136 | 46 / 125 |
| B | RheaKV, RocksDB, 3 groups | 209,900 (181,200-228,000) | 40,600 (36,300-46,300) | 5.0 | 81 / 153 | 55 / 125 |

Single requests at `98d27b1`, in ms, one run. In the first pass, a put of 4 MiB took 131 ms (Java client) and 344 ms (HTTP).

| Request | Java client | HTTP | Command line |
|---|---|---|---|
| get, 256 B | 0.20 | 0.49 | 750 |
| get, 4 MiB | 4.7 | 21 | 910 |
| put, 256 B | 1.8 | 2.1 | 920 |
| put, 4 MiB | 27 | 36 | 990 |
| transaction, 2 puts of 128 B | 1.8 | 2.1 | 840 |
| transaction, 128 puts of 32 KiB | 28 | 47 | 1,010 |
| scan, 10 records of 128 B | 0.24 | 0.72 | 820 |
| scan, 5,000 records of 128 B | 3.0 | 12 | 920 |

## Third comparison

These are the medians of `7174196`, with the rewritten data path, on two 8-core machines.

| Machine | Store | Warm-up, s | Operations/s | Per server CPU second | Server cores | Get p50 / p99, ms | Put p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| A | Domicile | 75 | 458,200 (400,700-463,200) | 98,700 (85,100-104,100) | 4.6 | 34 / 56 | 37 / 63 |
| A | Domicile | 25 | 391,100 (285,700-403,900) | 75,600 (58,200-80,300) | 5.0 | 35 / 159 | 44 / 181 |
| A | Domicile, 1 shard per node | 25 | 397,100 (360,500-467,600) | 91,000 (82,500-110,100) | 4.4 | 40 / 61 | 45 / 92 |
| A | RheaKV 1.3.15, in memory, 1 group | 25 | 228,100 (198,100-289,400) | 50,700 (44,100-62,700) | 4.5 | 73 / 145 | 48 / 173 |
| B | Domicile, 1 shard per node | 75 | 473,800 (424,500-474,200) | 121,300 (112,200-122,100) | 3.9 | 35 / 47 | 38 / 53 |
| B | RheaKV, in memory, 1 group | 25 | 230,500 (222,400-247,200) | 51,000 (50,900-55,600) | 4.5 | 73 / 142 | 47 / 125 |

With the usual warm-up of 25 s **there was no gain:**
1.50, 1.32 and 1.54 times RheaKV by round. Each node's `heap` thread was still moving 3.7 GiB to huge pages, at 0.2 cores, until about
70 s after the start. After 75 s the ratio is 1.9. Compilation has more time then too; the two effects were not separated.

RheaKV failed all three runs with that warm-up, so it keeps 25 s, with which all nine runs succeeded. One driver logged a request timeout, and
another an exhausted callback pool. The third log was not read.

Three alternating runs against the release, on a third machine, with 75 s of warm-up for both. The gain is 1.3 times.

| Build | Operations/s | Per server CPU second | Get p99, ms |
|---|---|---|---|
| `02d99eb` | 409,700; 404,100; 387,600 | 74,200; 72,700; 70,600 | 108; 124; 191 |
| `7174196` | 429,400; 428,600; 442,800 | 94,200; 96,900; 95,700 | 59; 54; 58 |

An operation costs 10 µs, and 5 times RheaKV needs 4. In 8 s of `perf` on warm nodes, the shards had 66% of the samples, the record store 15%,
log commits 13%, garbage collection 3% and the compiler 2%. The kernel had 29% across all threads, led by context switches. The driver's two
threads were about 90% busy in one sample, and the shards 47%, so a faster driver might give larger batches. That was not measured.

## Fourth comparison

The figures are of `54f88f10` on 6 cores, and a build from shortly before it on 12. Domicile's adapter now reads results in place, and a node
has one shard per two cores, as with `local start`.

| Cores of the servers; the driver; the machine | Store | Operations/s | Per server CPU second | Server cores used | Get p50 / p99, ms | Put p50 / p99, ms |
|---|---|---|---|---|---|---|
| 12; 8; 32 | Domicile, 1 shard per node | 671,900 (648,500-699,400) | 88,900 (86,500-92,000) | 7.6 | 17 / 106 | 23 / 114 |
| | Domicile, the default of 2 shards; one run | 779,300 | 76,000 | 10.3 | 21 / 41 | 23 / 50 |
| | RheaKV 1.3.15, in memory, 1 group | 242,100 (238,800-254,300) | 37,700 (36,600-40,100) | 6.4 | 73 / 96 | 43 / 81 |
| 6; 2; 8 | Domicile, the default of 1 shard | 736,400 (595,900-737,500) | 166,700 (136,100-170,300) | 4.4 | 21 / 61 | 27 / 69 |
| | RheaKV | 306,500 (289,100-380,300) | 68,200 (65,400-81,800) | 4.5 | 54 / 114 | 33 / 94 |

- By round, the ratio is 2.3 to 2.4 on 12 cores with one shard, and 2.0 to 2.5 on 6 cores.
- The 32-core host was busy: the preceding run had 2 cores of steal.
- A failed RheaKV run had overflowed its client's queue of 600 callbacks. With `bolt.tp.queue` raised, nine runs of nine succeeded.
- The shared driver no longer misses the cache for its keys. It gave no clear gain: 511,000 and 522,000 operations/s, one run each.

Wrong guess: a faster driver would give larger batches, and so the missing factor. In a profile at 8.6 µs per operation, only spinning and sockets
depend on the batches. Without both, the ratio would be about 3 (extrapolated).

| Work of a node | Share |
|---|---|
| Decoding and running requests | 26% |
| The store's threads, mostly checkpoints | 22% |
| Receiving appends and applying entries | 17% |
| Sockets and TLS | 12% |
| Log commits | 8% |
| Spinning | 7% |

## Fifth comparison

`d33f071c` on 12 cores, with one shard. By round, Domicile had 118,048, 146,993 and 144,965 operations per CPU second, and RheaKV 47,148, 52,346 and 52,743.
The ratios are 2.50, 2.81 and 2.75. Both stores were faster than on the fourth comparison's host, so only the ratio compares.

An operation takes 6.9 µs, and 4 times RheaKV needs 4.8. This version was not profiled with `kv`. In the profile above no part exceeds 26%, so no single change gives the missing 31%.

## Regression runs: `7174196` against `02d99eb`

Each comparison alternates the builds on one 8-core virtual machine, with a new cluster of nine nodes per run. Each build uses its own client and generator.

Single requests in ms, `02d99eb` / `7174196`, as the median of three runs of `InterfaceTimer`:

| Request | Java client | HTTP | Command line |
|---|---|---|---|
| get, 256 B | 0.21 / 0.19 | 0.50 / 0.52 | 860 / 800 |
| get, 4 MiB | **5.8 / 6.5** | 23 / 22 | 1,000 / 850 |
| put, 256 B | 1.6 / 1.6 | 2.6 / 2.6 | 810 / 710 |
| put, 4 MiB | 30 / 27 | 38 / 36 | 950 / 860 |
| put, 4 MiB, first pass | **43 / 53** | 84 / 86 | 1,060 / 970 |
| transaction, 2 puts of 128 B | 1.3 / 1.2 | 2.0 / 1.6 | 870 / 810 |
| transaction, 128 puts of 32 KiB | 28 / 27 | 51 / 50 | 1,060 / 970 |
| scan, 10 records of 128 B | 0.20 / 0.21 | 0.44 / 0.52 | 760 / 800 |
| scan, 5,000 records of 128 B | 3.0 / 2.8 | 12 / 10 | 870 / 870 |

In the two bold cells, every run of `7174196` was slower than every run of `02d99eb`. The cause was not investigated.

In the following runs the nodes had 6 cores and emulated delays, and the generator had 2. No run had a violation. **No run of either build
passed,** because all exceeded the latency limits. Latencies are over the floor. `bank-moves` had 30,000 customers, and 40 s each of warm-up and
measurement; 165 moves/s is 550 scaled from 20 cores to 6. The account had 30 s of each.

| Load | Figure | `02d99eb` | `7174196` |
|---|---|---|---|
| `bank-moves`, 165 moves/s | `done` p99, s | 3.9; 3.4; 9.0 | 2.9; 3.0; 2.9 |
| | Stall p99, ms | 840; 573; 2,671 | 313; 340; 309 |
| | Write p99, ms | 231; 198; 1,278 | 22; 32; 20 |
| `bank-moves`, 550 moves/s, which saturates 6 cores | `done` p50 / p99, s | 29 / 66 | 11 / 66; 5.9 / 36 |
| 20,000 payments/s on one account | Goodput per second | 19,882; 18,641; 19,924 | 19,938; 19,997; 19,982 |
| | Misses | 4,043; 41,176; 0 | 0; 0; 0 |
| | Write p99, ms | 1,188; 10,027; 342 | 483; 65; 299 |
| `merchant`, no miss in any run | Write p99, ms | 144; 73; 237 | 170; 62; 73 |
| | Server CPU seconds | 159; 147; 153 | 137; 137; 141 |
| | Steal, cores | 0.03; 0.03; 0.11 | 0.37; 0.30; 0.20 |
| | First move, s, estimated from the progress lines | 29; 36; 38 | 29; 38; 31 |
| | Second move, s, which outlasted the load | 13.8; 14.0; none | None started |
| `merchant` for 60 s, one run | Each measured move to `done`, s | 30 | 38 and 19 |

- The merchant's first move started in the warm-up, which the report leaves out, so four of the six runs of 30 s reported no move at all.
- Destinations are random and the moves are few, so these runs do not show which build moves the merchant faster.
- The cause of the higher steal (0.99 against 0.18 cores in the runs of 60 s) was not found.

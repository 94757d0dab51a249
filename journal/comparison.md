# Comparing with RheaKV and etcd

The target is 5 times RheaKV's `kv` operations per server CPU second. The ratio was 1.05 at `7e67a02` (1.06, 1.05 and 0.92 by
round), to which the sections below refer, and is 1.5 to 1.6 at `1ff30ee`. The method and the hardware are in [docs/comparison.md](../docs/comparison.md).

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

In `docs/comparison.md`, the medians of alternating runs are from `1ff30ee`, and the times of single requests from `98d27b1`.

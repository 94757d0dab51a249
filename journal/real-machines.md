# Runs on separate machines

The machines are virtual (AMD EPYC), their network is tunnelled, and their speed varies by up to a factor of two. Their
latencies say little; these runs check behaviour. None of them met the benchmark's latency limits.

## Power cut to a whole jurisdiction

Three nodes of 4 cores, one per region, and a generator on a fourth machine: the `bank` mix in one jurisdiction, 10,000
customers, 30,000 ops/s and 100 re-homes/s for 150 s. All three nodes lost power at the same moment, three times, and each
cut dropped every write that was not synced.

The benchmark found no violation, in the answers or in its final scan of all customers. No node reported a damaged disk.
Service was back 10 to 14 s after each cut; about 6 s of that passed before the nodes listened.

## Emulated against real delays

The same three-node topology, once with the round trips set in the network and once on loopback with `emulated_delays`
(1-2: 10 ms, 1-3: 20 ms, 2-3: 40 ms). Median of 200 sequential HTTP requests to the node in region 1.

| Home | Operation | Floor | Real | Emulated |
|---|---|---|---|---|
| 1 | read | 0 | 0.5 ms | 0.8 ms |
| 2 | read | 10 | 13.0 | 13.4 |
| 3 | read | 20 | 21.7 | 23.0 |
| 1 | write | 10 | 17.1 | 18.7 |
| 2 | write | 20 | 26.6 | 28.8 |
| 3 | write | 40 | 43.0 | 47.2 |

Emulation is never faster than the real network. Its three nodes were cold and shared one machine with a real node.

## 99 nodes

Eleven nodes of 1 core per region, `bank-steady` with 30,000 customers, 10,000 ops/s, 100 re-homes/s and 20 moves/s. All
eleven nodes of `eu-1` were frozen for 25 s. No violation and no missed request; the longest write outage was 664 ms, and
all 1,610 moves reached `done`. An idle node had 15 sockets and sent 78 peer frames per second; the catalog's leader had 48
and sent 147.

## 999 nodes

111 nodes of 1 core per region at e181db5, with C1 only and the serial collector, and the same load for 70 s. All 111 nodes
of `eu-1` were frozen for 25 s. No violation and no missed request; the longest write outage was 865 ms, and all 1,394
moves reached `done`. Reads took 56 ms at the median and 202 ms at p99; we did not find out why. Of the idle nodes of
`eu-1`, 107 had 15 to 27 sockets and sent 73 to 81 peer frames per second, and three had about 33 and sent up to 187. The
catalog's leader had 364 and sent 306.

## Takeover with 7 million homes

One machine of 8 cores and 32 GiB held all nine nodes (4 GiB heaps) and the generator. All customers had their home in
`eu-1`, which was paused under load.

| Homes | Longest write outage | Syncs | Peer messages | Vote messages |
|---|---|---|---|---|
| 70,000 | 1,050 ms | 16 | 99 | 63 |
| 7,000,000 | 1,803 ms | 16 | 92 | 56 |

The counts are medians of takeovers without load. Neither run had a violation, but the larger one misses the target of
1.5 s. Two repeats with generational Shenandoah were overloaded (outages of 7.8 and 10.6 s), and in one of them the
collector corrupted two heaps (`bugs.md`). [Takeover](takeover.md) has the later runs on separate machines.

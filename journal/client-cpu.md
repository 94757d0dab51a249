# The CPU time and the tails of the client and the generator

## Problem

At `02d99eb`, generator and client used 16 to 24 µs per `bank` operation; the budget is 9 at 500,000 operations/s. Every run at
300,000/s also had a spike of 135 to 164 ms in its first seconds.

## Method

All figures are single runs on shared virtual machines, whose speed drifted by a quarter within minutes. *Stub* runs have three
generator threads on four cores, against a throwaway in-memory server behind TLS; 55,000/s per thread corresponds to 500,000/s on
nine regions. *Nine-node* runs are `bank` at 300,000/s, with the generator on eight cores.

## The spike

The JVM's deoptimization log shows one cause. The generator first took its branches for "scheduled after time 0" when the
measurement started. `02d99eb` discarded 11 compiled methods of its request path in that second, and 6 two seconds later. The
warm-up now has phase boundaries of its own, and a stub run shows none of these during the measurement. A second cause was the
growing heap: first touches were 28% of the I/O threads' samples in one profile, and the released generator fell seconds behind
in two stub runs. The 300,000/s spike itself was not reproduced with each cause alone.

## Changes

| Change | Result |
|---|---|
| Workers run on the clients' loops, encode and decode in place, and prefetch the models; the heap is touched first | Not separable: the runs between these steps were overloaded. Stub at 165,000/s: `02d99eb` reached 79,000/s at 39 µs, and this, with the next row, 12.0 µs. Closed-loop `kv`, with all rows: 14.1 to 4.4-5.5 µs. |
| Huge pages and short time slices | 15.4 to 13.7 µs, on three nodes at 60,000/s. |
| Each request runs on the thread of its entry region, with a lock per customer (`61e1b4e`) | No clear gain in stub runs of 40 s (11.6 against 13.1, and 13.4 against 13.2 µs). On nine nodes the loops rose from 3.7 to 4.1 cores as customers were re-homed; now they stay at 3.7 to 3.8. |
| Prefetching the objects of answered requests | About 1% in the profile; below the noise of a run. |
| 24 KiB of heap per request per second, from 12 | A collection every 8 s instead of 4. Each delays the loops by 4 to 8 ms. |
| One trial per group when a leader is lost | 5,000 waiting calls caused 10,010 attempts at the survivors; the test now allows 30. |

| Rejected | Why |
|---|---|
| No speculation in the compiler (`PerMethodTrapLimit=0`) | Almost no deoptimization, but 17.8 against 13.7 µs. |
| The parallel collector | 11.8 against 13.4 µs, with pauses of 13 to 30 ms every 2 s. |
| A cycle of 900 instead of 300 µs | 11.6 against 13.4 µs, but the median read took 2.8 instead of 1.6 ms. |
| A set of CPUs per loop (`e2813cf`) | On nine nodes the loops waited for 0.06 to 0.12 cores instead of 0.03, since they could not leave a CPU to the collector. |
| Clients of all regions on every thread, in an open loop | Not built. Each adds a socket read and a write to every cycle of a shard, which is the bottleneck. |
| Probing all customers before the run | Not built. Probes are the product's cost. |

## What remains

The stub run costs 9.6 µs at 55,000/s per thread on the 32-core machine, and 10.7 to 13.4 on an 8-core one. Nine nodes at 300,000/s cost
13.5 µs. So the budget is missed. No valid run had more than 55,000/s per thread in an open loop.

The profile is flat. Sleeping, system calls and TLS are a third. A thread that sleeps for 200 µs loses its second-level cache on
these machines: a load from 128 KiB then takes 27 to 34 ns, against 7 to 12 after spinning as long. So every cycle starts cold.
An operation allocates about 2.7 KB, of which 0.8 KB are the values that the API returns.

Redirects hit 10 of 3 M reads. Probes hit 1.4% in the first minute, so they still reach the p99; each costs one more local round
trip. Nearly all should come from the 4.9% of requests that enter outside the home region, whose client has not seen the customer.

## Wrong guesses

- Loops that waited for a core looked like a scheduler that packs threads. The compilers of six other nodes shared those cores.
- Cache misses on futures and results looked like the cost of crossing threads. Most stayed on one thread, because of the sleep.
- The first script sampled the final verification instead of the load, because a warm-up is at most as long as the run.

## Second attempt: results in place

An operation now allocates 0.74 KB instead of 2.7. **Its CPU time fell far less,** and the target of 5 µs is missed. Stub runs are single
runs on an 8-core machine, whose stub slowed and sped up with the generator.

| Change | Result |
|---|---|
| `ResultListener`: answers are checked in the receive buffer; calls are reused; a response is parsed once | 11.4 to 10.6 µs, with nine clients on four threads at 200,000/s. A collection every 12 to 18 s, with half of the heap. |
| Validating while encoding; one flush per cycle; histograms in batches; a cycle of 400 instead of 300 µs | The first three were 4%, 3% and 3% of the profile. With the row above: 11.0 to 9.4 µs at 55,000/s per thread, and a lag p99 of 0.9 instead of 2.0 ms. |
| A lost region shares its stand-in's threads from the start, once both exceed 85,000/s | One thread saturates at about 150,000/s, at 6.5 µs. At 107,000/s on nine nodes, it had a window with a lag p99 of 35 ms. Five threads on five cores drove 400,000/s at 7.0 to 7.9 µs, with a lag p99 of 0.9 to 1.8 ms. The stub could not carry an outage at that rate. |
| Populating the heap with huge pages during the load; a faster ramp of the load's concurrency | With the stub, the warm-up starts after 13 s instead of 40. Nine nodes still load for 36 s, against 35 to 39: they write about 30 GB meanwhile. |
| The byte search tests 8 offsets per step, and pauses after reads from the device | The final search takes 8 s. A sampled search still raised the p99 by about 1 ms, on a generator without a spare core. |
| Polls of moves on a grid of 20 ms | Not timed. They were 1% of a survivor's loop, besides their sockets. |

On nine nodes, the old generator used 14.2 µs at 300,000/s, 12.3 at 350,000/s and 10.6 at 500,000/s. The first row gave 11.0 at 450,000/s, and all rows 11.0 at 400,000/s,
with 1.6 cores of steal. So **the minimum of 9 µs is not shown;** the stub's ratio extrapolates to 9.1 at 500,000/s.

| Rejected | Why |
|---|---|
| The JVM's default inlining and unrolling | 10.4 against 10.2 µs. |
| Flat arrays for the models | Not built. Their cache misses are about a tenth of the profile. |
| Digests that the generator computes once | Not built. The HMAC is 4%, and is the client's cost. |

Wrong guess: allocation was the hidden cost behind the flat profile, since it writes cold lines. Removing 2 KB of it gained 0.8 µs. What remains is about
5 µs per operation in some 200 methods, none above 4%, and 70 µs per cycle for sleeping, sockets, TLS and refilling the caches.

## Spinning

A stub run at 55,000/s per thread alternated every 2 s. Each figure is the median of five windows.

| Loop | Lag p50 / p99 | Read p50 / p99 | µs per operation |
|---|---|---|---|
| Sleeps, 400 µs | 0.28 / 0.70 | 1.18 / 2.56 | 9 |
| Spins, 250 µs | 0.14 / 0.35 | 0.80 / 1.70 | 18 |

On the 32-core machine, CPUs that were 80% busy mostly had 1 to 3% of steal, and half-busy ones 5 to 12%, so steal is mostly the delay of a wake-up. The
generator therefore spins only while steal is high, when [its lag causes half of the slow reads](client-tails.md). In two runs of nine nodes with about 2 cores of steal,
the lag p99 was 2.4 ms without spinning, and 0.8 with it. Their workloads differed, and the second had two spare cores.

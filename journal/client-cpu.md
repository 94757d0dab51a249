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

# The main job on the new data path

## Problem

`bank` passed at 30,000 operations/s. The aim was 300,000, and then 500,000. The first round missed both; the [second](#second-round) follows it.

The parts have their own entries, with the gains that were measured alone and the designs that lost:
[reads](record-cache.md), [writes](write-path.md), [replication](replication-path.md), [catch-up](catch-up.md),
[log space](log-space-reuse.md), [commits](log-commits.md), [the store](store-background-work.md),
[the loop and the JVM](loop-and-jvm.md) and [the client](client-cpu.md). They share the hand-written reader and writer of
`protocol.codec`. No generator of flyweights was tried.

## Every run of the first round

Nine nodes on 20 of 32 cores, with 500,000 customers. Machine A is one virtual machine. Each run on B had a new one.
Latencies are the worst region's p99 over the floor, as read / write. No run had a violation.

| Commit | Machine | Operations/s; seconds | Steal, cores | p99 | Result |
|---|---|---|---|---|---|
| `1819ecc` | B | 300,000; 150 | 10.4 | 10 s | Failed: `eu` collapsed in the outage. |
| `5a5ff4d` | B | 300,000; 150 | 7.5 | 10 s | Failed: `eu-1` took its groups back while it still compiled. |
| `1933628` | A | 300,000; 200 | 0.6 | 10.3 / 21.1 | Failed. Quiet steady windows had 2.7 / 7.4, and the catch-up up to 175. |
| `8261cee` | A | 300,000; 200 | 0.8 | 12.5 / 31.6 | Void. With a profiler. |
| `8261cee` | B | 300,000; 200 | 0.5 | 41 / 52 | Void. Without uncommon traps and with less inlining: a read cost 7.0 µs against 5.2 on A, and the survivors' loops were 93-97% busy. |
| `941e5cd` | B | 300,000; 200 | 1.2 | 8.8 / 20.6 | Failed. Two shards per node: 34,000 device writes/s, a commit p50 of 1.5 ms against 0.75, and 14.6 cores against 10. |
| `be31b0d` | B | 180,000; 300 | 1.8 | 9.7 / 26.2 | Void. The steal ended after 80 s. In the other 22 windows, `eu` exceeded a limit in two. |
| `78af288` | B | 240,000; 300 | 12.4 | 10 s | Failed, with misses. |
| `bf13917` | B | 180,000; 300 | 13.5 | 10 s | Failed, with misses. |
| `bf13917` | A | 200,000; 300 | 1.3 | 6.4 / 17.0 | Failed: `done` p99 in `us` was 5.0-5.6 s. The cause is not found. |
| `bf13917` | A | 200,000; 300 | 0.9 | 6.1 / 15.6 | Void. |
| `bf13917` | A | 150,000; 300 | 0.6 | 3.9 / 9.9 | **Passed.** |
| `bf13917` | B | 150,000; 300 | 0.3 | 4.2 / 11.9 | Failed by the 20 s after the restart, in which the write p99 of all requests was 16-19. |
| `079dffc` | A | 150,000; 300 | 1.1 | 21.5 / 24.3 | Void. |

In the two runs at 300,000/s on A, the generator had eight cores, and builds ran on four others.

The cost model was the control on B three times. With 15 cores of steal it failed twice, with a write p99 of 104 and 557.
With 0.1 it reached 1,000,000/s at 2.3 / 6.3, on 6.6 cores. Domicile uses five times its CPU time per operation at 300,000/s.

## Alternation with `02d99eb`

`bank-steady` at 300,000/s for 30 s, with 100,000 customers, on one machine. Each commit ran its own generator.

| Three runs each | `02d99eb` | `f159e55` |
|---|---|---|
| Result | Failed; void; failed | Passed; passed; failed |
| Steal, cores | 0.1; 1.1; 0.3 | 0.03; 0.01; 0.02 |
| Read p99 of all requests | 3,670; 89; 202 | 3.1; 3.1; 178 |
| Write p99 | 3,686; 111; 214 | 8.2; 8.0; 200 |
| Server µs per operation | 55; 55; 55 | 33; 32; 38 |
| Generator µs per operation | 26; 24; 25 | 15; 15; 17 |
| Device KB per write | 8.1; 7.5; 7.6 | 5.1; 5.1; 5.1 |

The cause of the new code's third result is not found.

## Wrong guesses

- Removing allocation would bring the write path near its budget. Allocation fell from 13 KB to 1 KB per operation, but a
  write fell only from 70-80 µs to 42. The profile is now flat.
- Reads would cost what they cost in a loop without sockets, 0.8-1.5 µs. In the node they cost 5.2, and 7-8 at 150,000/s,
  where batches are smaller.
- A fast catch-up would be the safe one. It took 21 s and stalled the survivors. It now takes 50 of the allowed 60 s.
- Measurements on reserved cores could share a machine with builds. With autogroup scheduling, `nice` does not apply between
  sessions, so several changes have no measurement of their own.

## Second round

The largest gain in latency was [spinning](loop-and-jvm.md#spinning-measured-again). The other changes have their own entries: [the cost of a write](write-cost.md),
[shared logs and delayed syncs](shared-log.md), [failback](failback.md), [catch-up](catch-up.md), [streaming](streaming.md),
[the scheduler](overload.md) and [the client](client-tails.md).

These runs were on machine A, with the nodes on 18 cores, the generator on 9 or 10, builds on 4, and 500,000 customers. None had a violation.

| Commit | Operations/s; seconds | Steal | p99 | Result |
|---|---|---|---|---|
| `30cb495`, on 20 cores | 300,000; 200 | 0.3 | 37 / 142 | Failed. Writing a file of 700 MB beside it raised the write p99 to 760 ms. |
| `c285f6d` | 300,000; 180 | 1.7 | 10.5 / 20.7 | Void. With spinning. |
| `544dc41` | 350,000; 180 | 0.1 | 3.1 / 8.6 | Failed only the p99.9 of `eu-2`, by one slow period of 300 ms. |
| After `1146afc` | 500,000; 180 | 0.4 | 194 / 196 | Failed, with a profiler. The survivors were 80-96% busy, and the outage took 3.7 s. |
| Before `21ceed5` | 450,000; 150 | 0.7 | 27 / 34 | Void. A catch-up of 22 s and a quick failback cost 20 s of 35-130 ms, so both were slowed. |
| `d964893` | 400,000; 150 | 1.6 | 16 / 26 | Void. |

### Alternation with `02d99eb`

`bank` at 300,000/s for 120 s with its faults, with 200,000 customers, on a machine B. Each commit ran its own generator.

| Three runs each | `02d99eb` | `21ceed5` |
|---|---|---|
| Result | Failed three times, twice with misses | Passed three times |
| Steal, cores | 0.14; 0.04; 0.03 | 0.01 |
| Read p99 of the worst region | 10 s; 578; 4,850 | 2.9; 2.8; 3.1 |
| Write p99 | 10 s; 602; 4,915 | 6.8; 8.8; 9.3 |
| Write outage, s | 14.8; 2.0; 13.9 | 0.98; 0.99; 1.02 |
| Server µs per operation | 56 | 40, with the spinning |
| Generator µs per operation | 27; 23; 24 | 12 |
| Device KB per write | 10.8; 10.9; 10.7 | 4.9 |

### Full runs

[Performance](../docs/performance.md) has the figures. One machine B ran these in turn: 400,000/s (`98cb045`, failed); 300,000/s three times
(`58c64de`, passed; `98cb045`, failed; `58c64de`, void); `bank-steady` at 500,000/s (`98cb045`, failed); and 350,000/s (`58c64de`, failed under
steal). Those commits precede the last fixes, and did not sync the audit log's results. The later runs at 300,000/s are of `95e608b`, on machine A.

At 500,000/s the servers use 26 µs per operation, four times the cost model's.

### Wrong guesses

- Two shards per node would be the way to 500,000/s once they shared a log. Eighteen loops leave no core for spinning, and wait for cores.
  The shared log is built, but `bank` was not run again with two shards.
- Runs of 120 to 180 s would predict the full run. They ended before the periods of slow writes that failed three full runs.

## What to try next

1. On machine B, whole windows have a write p99 of 20 to 100 ms with normal reads and no steal, more often late in a run and at higher
   loads. A sampler of the device's counters saw no such stall on A. It did see discards stall that device for up to 117 ms when a cluster was
   deleted. So check whether deleted segments cause them, or else the host's writeback. Fewer bytes per write would help with both.
2. At 500,000/s a survivor's loop needs about a quarter less work: move the follower's work, or encryption and sending, to another thread.
3. The outage is 550 ms of lease and election, plus a backlog that meets cold caches.
4. A purge has no size limit, so on a slow node no move of a large batch is `done` before all are.

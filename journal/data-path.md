# The data path: what bounds it, and the first steps

This entry ends at `02d99eb`. [The main job](main-job.md) continues it.

The target is `bank-steady` at 500,000 operations/s or more. **It is missed: 100,000/s passes in some runs of 30 s, and
200,000/s in none.** The flat encoding, the off-heap state and the duty cycle are not built yet.

All runs used 32-core virtual machines: nine nodes of two shards on 20 cores, and the generator on 11. Unless a row says
otherwise, it is one run of `bank-steady` with 100,000 customers for 30 s, with pre-touched heaps of 3 GiB per node.
Latencies are p99 over the floor in ms, as read / write. No run had a violation.

## Start figures

| Program, operations/s | p99 | Server cores | Steal, cores |
|---|---|---|---|
| `e201a4f` with the strict benchmark, 200,000 | 7.2 / 19.2 | 14.8 | 1.3 |
| `345b2f9`, 200,000; medians of the first windows of three runs | 7.1 / 18.4; 6.4 / 14.0; 7.0 / 15.8 | 14.0; 14.6; 14.8 | 1.9; 0.2; 0.6 |
| A model with only the sockets, TLS, memory accesses and syncs, 1,000,000 | 2.5 / 8.3 | 7.1 | 0.4 |
| That model, 200,000 | 2.8 / 8.5 | 5.2 | 1.5 |

The model keeps the limits on the same host, so noise does not explain the gap.

## The bound

The shard threads use 8 cores at 30,000 operations/s (beside a build), 10 at 100,000, 10-11 at 300,000 and 12 at 500,000. An operation
adds about 9 µs. The rest is paid per wake-up: 200 to 400 µs, for a few requests.

A dependent load costs 160 ns in 4 MiB, so the shared L3 cache gives next to nothing. In 1 GiB it costs 295 ns with huge pages
and 500 ns without. The probable cause of the fixed cost is that each cycle runs through Netty, TLS, protobuf and Raft with
a cold L2 cache; no hardware counters confirmed that. The profile is flat. At 300,000/s, a node spends 23% on client
requests, 15% on peer frames and applying, about 13% on sockets and TLS, 5.5% on `Shard.flush` and 2.4% on parking.

A node allocates about 13 KB per operation. The largest parts are reads (20%, mostly the copies of the block and the value),
the store's threads (19%) and peer frames (19%).

| Change at 200,000/s, mostly for 12-15 s inside a run | Shard cores | p99 | Conclusion |
|---|---|---|---|
| None | 10.0-10.4 | 5.8-7.1 / 14.0-18.4 | |
| Each shard pinned to a core; two runs | 8.5; 8.6 | 7.2 / 18.2; 7.4 / 16.9 | Migration costs about 15%. |
| Pinned, and no core ever idle | 7.7 | 9.0 / 16.4 | |
| Polls every 600 µs, commits every 1.2 ms | 9.4 | 7.8 / 21.1 | A longer cycle only costs more per cycle. |
| Polls every 150 µs | 10.6 | 6.4 / 17.3 | |
| A time slice of 300 µs for the shards and log threads (`sched_setattr`) | 10.4 | 6.4 / 13.7 | The log threads' run-queue wait fell from 3.1 to 2.4 cores. |
| Also background threads in `SCHED_IDLE` | 10.9 | 6.2 / 14.3 | Moves took 10 s. |
| One shard per node | 7.4 | 20.5 / 41.0 | The shards of `eu` are nearly saturated. |
| Serial collector, 12 MiB of young space | 9.8 | 8.6 / 20.9 | A small heap does not help. |
| No read-back after zeroing a whole segment | 10.1 | 6.9 / 19.1 | Device reads fell from about 170 to 34 MB/s. |
| Also purges every 14 s | 10.9 | 5.9 / 13.0 | |
| Checkpoints at 256 MiB, without read-back | 10.8-11.2 | 5.9-6.0 / 11.9-13.2 | Too short for a steady state. |

At 300,000/s, G1 used the same 15.7 cores in two runs, with pauses of 18-20 ms for 0.5% of the time. Device writes are
7.7 to 8.6 KB per write at 300,000 and 500,000/s. The log is about half of that by calculation, and its zeroing half of the log's.

## Steps

| Change | Its own gain |
|---|---|
| Headers share templates again (`1785fb5`). A new clock field had given each written customer its own. | Not timed alone. `getHeader` on the request path fell from 1.3% to 0.5% of one profile each. |
| A residence lease per shard (`bdd981d`) | 200,000 customers at 100,000/s, alternating. Without: read p50 1.4, 1.3, 1.4; p99 4.5 / 11.6, 3.3 / 9.1, 4.3 / 13.1; 14.2, 13.7, 14.5 cores. With: 1.2, 1.2, 1.1; 3.2 / 9.5, 3.6 / 11.3, 2.9 / 8.8; 14.0, 13.9, 13.5. One and two runs passed, and the first was void. Only the p50 is clearly outside the noise. |
| The scheduler (`749bd1f`) | **None shown.** Three pairs, each with other settings. At 300,000/s with G1: 10.6 / 27.3 without, 10.5 / 27.0 with. At 500,000/s: 239 / 268 and 135 / 158, but `done` p99 rose from 3.2 to 4.8 s. In the third pair the generator stalled. |

The lease also lists re-homes. Probes had refreshed a client's cached homes, and without them every re-home would have cost
a redirect from the old region. The release of a removed replica now waits until its confirmations have expired. It had
not, with probes either. At first the nodes' catalog clients held leases too, and the idle-traffic test measured 15 client
messages per node and second against its limit of 4.

## The full timeline with default settings

One run of `bank` at `345b2f9` with 500,000 customers at 60,000/s and no JVM options **failed**. Before the fault, windows had 2.6-3.2 /
6.9-9.3. Write p99 rose to 18.8 during the outage and 35.8 during the catch-up of 30 s. Later the generator stalled for 1.2 s.
The device took 19.6 KB per write.

- With its default heap the generator also stalled for 1.6 and 3.1 s at 300,000/s, and never for more than 0.1 s with a pre-touched one on that machine.
- A node's heap held up to 1.8 GB after a collection, above its soft limit of 1.2 GB.
- Each finished cutover scans the whole retained log (`RaftLog.filterEntries`), which grows while a region is down. That is a
  guess at the rise during the outage.

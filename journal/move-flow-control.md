# Flow control of moves, rebuilds and re-homes

All runs had nine nodes with one shard each on 8-core virtual machines, with emulated delays. The machines were noisy:
the hypervisor took 0 to 40% of the CPU time, and compilers took up to a third of the rest in the first minutes.

## A window of move chunks

Seed 42161 copied 300 chunks at one per round trip of 155 ms, lost its leader, and finished 64 s after the faults healed,
against a limit of 60 s. Any change of the product gives a seed another run, so a pass proves nothing. For a diagnostic
run we held the window at one chunk until the faults healed. The trace was then identical up to that moment, and the same
move was `done` 7.8 s later. `LargeMoveTest` scripts the case, with the leader lost halfway.

| Seconds to the cutover, 80 ms round trip, G1, nodes just started | One chunk | Window |
|---|---|---|
| 256 MiB, machine A (window, window, one chunk) | 49.2 | 18.0, 15.1 |
| 256 MiB, machine B (the same order) | 55.4 | 14.2, 8.0 |
| 256 MiB, machine C (one chunk, window) | 47.8 | 7.5 |
| 1 GiB, machine B | 207 to `done`, in an earlier run | 45.0, 47.1, 55.6 |

The customer's slowest write took 215 to 269 ms with one chunk and 173 to 351 ms with the window. The two builds also
differ by other changes of the same hour.

- **A fixed window was rejected** by calculation. A link discards what it cannot deliver within 1.5 s, so 8 MiB in flight
  would break a link of less than 5.6 MB/s that one chunk can use, and would queue ahead of other moves' freezes. The
  window follows the delay of its acknowledgements instead.
- **The limit is now the destination,** which commits one chunk at a time: at most 47 MB/s at a write latency of 11 ms,
  against 105 MB/s for the window. Pipelining those commits would put megabytes ahead of other customers' writes in the
  same log, and was not tried.
- **A miss.** Under `bench` load on the noisiest machine, with its six cores saturated, 1 GiB from `eu` to `br` (150 ms)
  took about 190 s at 2,000 operations/s. At 10,000 operations/s, requests in `eu` timed out for 20 s. On a quieter machine
  and with ZGC, 512 MiB under 6,000 operations/s was `done` in 31 s, and other customers' p99 over the floor was 11 ms for
  reads and 35 ms for writes. With the window held at one chunk, one run gave 19 and 53 ms, and its move to `br` was still
  copying when the generator gave up. So the window does not seem to be the cause.
- **The copy does not resume under a new leader.** A deletion leaves no trace, so the successor would need every key
  changed since the move began: each follower would have to track them. It would also need the scan position, which is a
  record key, so no reply may carry it and it would have to go through the source's log. A restart now costs less than a
  minute per GiB, which did not justify that.

## Admission control

The case is 550 moves/s and 5,000 operations/s on six cores, which need about 7.6. There were 30,000 customers, 40 s of
warm-up and 40 s of measurement, with ZGC. Each run had a new cluster.

| Limit on transfers | Machine | Goodput | Misses | Read p50 | `done` p50 and p99 |
|---|---|---|---|---|---|
| 64, fixed | A | 4,941 | 0 | 102 ms | 4.6, 7.6 s |
| | B | 481 | 183,664 | 10 s | 21, 51 s |
| Falls when ticks are 5 ms late | A | 4,956 | 5,217 | 164 ms | 66, 100 s |
| | B | 5,057 | 0 | 156 ms | 72, 116 s |
| **Falls when ticks are 20 ms late** | A | 5,024 | 0 | 100 ms | 31, 68 s |
| | B | 4,741 | 14,756 | 110 ms | 32, 66 s |

That is two runs of each, not three. Every move finished in all six, with no violation. The fixed limit is the best design
when the machine just copes, and collapses when it does not. The adaptive limit never collapsed with this generator, and
pays with a backlog of moves. It does not restore normal latency: read p99 stayed above 2 s.

- **Wrong guess: fewer moves would free the CPUs.** At 100 moves/s the six cores were still full, and a profile had no hot
  spot. With nine processes on them, batches get smaller as the load falls. So slightly late ticks say little, which is
  why the threshold went from 5 to 20 ms.
- **The generator undid the first version.** It made 50 payments/s for each requested move and repeated refused requests
  at once, so its load grew with the backlog. Goodput fell to 2,200 with the first version on one machine, and after a
  partial correction to 500 on another. It now pauses a waiting move's payments and backs off. The table's rows all use
  that generator, so they are not comparable with the older collapses in `erasure.md`.
- **Queue or refuse.** Refusing at the limit would fail an operator's burst of a few hundred moves on an idle cluster. A
  queued move costs one log entry, and is woken when a slot is free. Before, each polled for one every 100 to 200 ms.
- Moves that wait for a holder are not counted, since a region that is down must not stop new moves. The CPU cost of
  such a backlog is unchanged.

## Four copy requests in a rebuild

A customer's digest selects one of four independent copies of the existing protocol. That needed no reordering or
cumulative acknowledgements. One large customer still gets one chunk per round trip. The next page of the customer list
is now fetched during the copy.

One running cluster under 1,000 operations/s had its `eu-3` node wiped and restarted with each build in turn. It copied
898 MB, over round trips of 10 and 20 ms.

| Build | Seconds | MB/s | Worst write p99 over the floor in 5 s of the other regions' traffic |
|---|---|---|---|
| One request | 48.7, 45.9 (the load ended before a third run) | 18, 20 | About 39 ms |
| Four requests | 16.9, 16.8, 13.9 | 53, 54, 65 | About 78 ms, in the first run; 37 ms in the others |

Four requests allow 105 MB/s at 20 ms. Each took about 35 ms instead of 26, so the node, which had just started and
shared its cores, was becoming the limit. More slots were not tried.

## Re-homes

One jurisdiction, so one shard per region, with 60,000 customers and 2,000 operations/s. Each re-home adds about two payments.

| Re-homes/s | Build | Stall p50, p99 | Server cores |
|---|---|---|---|
| 5,000 | G1, on the noisiest machine | 72, 234 ms | 3.2 |
| 10,000 | G1 | 64, 171 ms | 4.3 |
| 2,500 | ZGC, and half an hour of changes to the store and the write path | 20, 42 ms | 2.8 |
| 5,000 | The same | 16, 37 ms | 3.2 |
| 10,000 | The same | 17, 42 ms | 3.6 |

Each row is one run. In the second, G1 took a quarter of a node's CPU time, and no code that is particular to re-homes
was among the top frames. So nothing in re-homes was changed. All rows include the extra request for the placement version.

## The placement version

| Option | Problem |
|---|---|
| The request's creation time against the customer's return (the earlier fix) | It compares two clocks, and covers only that one case. |
| An expected epoch | An abort does not raise the epoch, so a late repeat would restart an aborted move. |
| A field of `StartMove` | The idempotency fingerprint covers the command, so a retry with another value would be a mismatch. |
| A value that the caller passes | It changes the API, and a home that follows traffic would fail unrelated moves. |
| **Epoch plus attempts, in the request, learned inside the client** | One more round trip to the leader. A change of only the pin is not fenced. |

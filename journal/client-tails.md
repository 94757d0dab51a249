# The client's share of the tails, and many clients

## Problem

Probes hit 1.4% of `bank`'s requests, so they were part of the p99. Nobody knew what else the client added to it, or what
198 clients cost.

## Method

`bench` now counts requests by their path, and those above the p99 limit as *slow*. Each run below is one run of nine nodes on 18
cores, with 500,000 customers and a timeline of 150 s. A cell has the path's share of the reads in `eu`, and then of the slow ones, in percent.

| 9 clients, 450,000/s, 0.7 cores of steal | Slow | Sent late | Probed | Redirected or retried | The others |
|---|---|---|---|---|---|
| Steady | 0.7 | 2.5 / 50 | 0.06 / 0 | 0.00 / 0 | 97 / 50 |
| Outage | 2.4 | 2.9 / 32 | 0.02 / 0 | 0.00 / 0 | 97 / 68 |
| Catch-up | 11.4 | 2.6 / 9 | 0.01 / 0 | 0.06 / 1 | 97 / 90 |
| Failback, until 5 s after the clients return | 3.2 | 2.1 / 20 | 4.3 / 36 | 0.08 / 2 | 94 / 41 |

That run already had the first two changes below. Among slow writes, the late ones had 6 to 23%, and the probed ones 19% in the
failback. So redirects, retries and stale routes do not matter. The [generator's lag](client-cpu.md#spinning) does while the host is busy, and probes
do for a client that returns with an empty cache. The generator had only 9 cores for its 9 threads there, and a late request may have been slow anyway.

## Changes

| Change | Result |
|---|---|
| The answer to a probe also confirms the next 64 residents, within 3% of the shard's time | Probes in steady load fell from 1.4% (at 300,000/s) to 0.06%. A neighbor costs the shard 0.36 µs. |
| A confirmation keeps the lease of the client's own region | Not timed alone. Before, it took the leader's lease, so a region loss ended all confirmations of its customers. |
| Aligned ranges of digests, which never overlap, within 10% of the time | Probes in steady load fell from 0.06% to 0.02%, and with 198 clients from 11.6% to 1.6%. After a failback they stayed at 15 to 25% there, on a slow host. |
| An idle client keeps reconnecting for four minutes instead of 30 s | Not timed alone. Before, all clients of a returning region began their handshakes with their first requests. |
| The generator divides a busy region's clients among threads | With 198 clients, the lag p99 in the outage fell from 3-21 ms to 0.5-0.8. The second run also spun. |

| Rejected without being built | Why |
|---|---|
| A filter of the customers who have left, in place of confirmations | It needs no probe at any size, but a missing entry would mean "resident". |
| Paging through all residents with the lease renewals | A client would also pay for partitions that it does not use. |
| Holding a frame until the last one is answered | It would miss the next cycle of a saturated shard, which doubles the latency. |

Neighbors help only while the cache can hold the jurisdiction, which is 524,288 customers per I/O thread. With 60 M customers, most requests still probe.

## Requests that enter abroad

Every one of them exceeded its limit, which is a tenth of the slow requests that a p99 allows. The denial of their probe waited for a quorum, 4 or 10 ms,
because a write may be among its waiters. A probe now says when only reads under the lease wait for it, and its denial then rests on the lease, as those reads would.
A write that joins it sends a probe of its own. A refused write still waits for the quorum, as does a failed condition without a stored result: a leader whose clocks
stood still could otherwise decline a covered payment.

Afterwards 43 of 240 such reads exceeded the limit, beside 13% of the redirected ones, in one run of six nodes on four busy cores. The earlier figure is from a quiet machine.

## 198 clients

System calls of one shard's loop per operation, with three nodes at 25,000/s each, from `perf stat`. A write carries one frame or more. Those to peers are included.

| Clients per region | Connections of the node | Socket writes | Socket reads | All calls |
|---|---|---|---|---|
| 1 | 30 | 0.27 | 0.25 | 0.81 |
| 22 | 93 | 0.75 | 0.73 | 1.72 |

**These counts still grow with the clients.** A client then has about one request per millisecond, so only waiting could fill its frames. They do not bound
250,000/s: in the outage, a survivor spent a quarter of its time in sockets and TLS, and was idle for 39%.

**No run with 198 clients has passed.** Both had 250,000/s. Latencies are the p99 of `eu` over the floor, as read / write.

| Run | Steal, cores | Result |
|---|---|---|
| With the first two changes | 0.02 | Failed in `eu` only, with 21 / 25 at worst. Steady windows had 2.5-5.1 / 4.9-8.7. Late requests were 78% of the slow reads in the outage, and probed ones 93% in the failback. |
| With all five | 2.0 | Void, with a commit p50 of 1.5 ms against 0.4. Late requests were 2 to 6% of the slow reads. Probed ones were 1 to 8% until the failback, and half afterwards. |

## Wrong guesses

- The shards' sockets would be the bound with 198 clients. It was one thread of the generator, which ran the 22 clients of the stand-in region.
- Listing neighbors only from a warm store would avoid reads from the device. A store counts as cold until it has served many reads, so the simulator's
  counter stayed at 0. A listing now ends after 100 µs.

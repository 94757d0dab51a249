# Client retries and residence checks

## Problem

The client decides how long a region loss lasts for its users. It must resume within tens of milliseconds of a takeover,
must not multiply the load on the survivors while they elect, and must never send contents for a customer who has left.

## Options

Only the chosen options were built. The figures for the others are arithmetic.

| Question | Rejected | Chosen |
|---|---|---|
| Retries without a leader | Backoff per request. A 40 ms cap resends each request about 20 times in a 600 ms election, and a longer cap lengthens the outage. | The group's requests wait, and one trial goes out every 20 ms. In the scripted test, 5,000 writes over 1 s without a leader cause fewer than 300 attempts. |
| Timeouts | A timer per request | One list in order of admission, since all requests have the same timeout |
| Silent nodes | Close the connection after 400 ms. A long garbage collection would then cost every client a TLS handshake. | Stop using it after 400 ms, close it 1.5 s later |
| Cache key | The customer id, which saves the HMAC (19% of the client's CPU samples) | The digest. The HTTP gateway runs this client inside a node, and a node must hold no id after an erasure. |
| Relay | A flag per group. A relayed response does not name the leader, so the client would never learn of a takeover. | Per request, after a redirect to a leader that has been unreachable for 800 ms |

Sharing one probe among concurrent requests is safe for a confirmation but not for a denial. A read that starts after a
create has returned could join a probe that was sent before the create, and fail with `customer_not_found`. So a denial
applies only to requests that were waiting when the probe was sent. The others probe again.

## Measurements

Single runs on a shared 32-core AMD EPYC virtual machine with other load, so treat them as approximate.

One I/O thread and one calling thread, TLS on loopback, three mock nodes, 256-byte values, one put to five gets:

| Customers, uniform | Requests that probe | Operations/s | I/O thread CPU | Caller CPU |
|---|---|---|---|---|
| 10,000 | 0% | 349,000-400,000 | 2.4-2.8 µs | 1.0-1.2 µs |
| 5,000,000 | 92% | 216,000-258,000 | 3.8-4.5 µs | 1.6 µs |

Wrong guess: cache misses between the calling thread and the I/O thread dominate. Submitting from the I/O thread itself
cost 3.3-3.6 µs in total, about the same as the two threads together.

A local nine-node cluster, a client in `eu-2` at 5,000 requests/s, a third of them `add`:

| Event | Slowest request | Errors |
|---|---|---|
| `eu-1` paused | 841 ms | None |
| `eu-2` killed | 704 ms | None |
| `eu-2` restarted | 447 ms | None |
| `eu-1` and `eu-3` paused | About 325 ms once settled; the timeout for writes that were in flight | `unavailable`; `outcome_unknown` for those writes |

Afterwards, each of the 3,000 counters matched its acknowledged and unknown writes.

Delay emulation on an otherwise idle connection exceeded one-way delays of 2 to 40 ms by a median of 0.3 to 0.8 ms.

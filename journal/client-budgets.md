# Budgets for clients

## Problem

200 HTTP connections that requested a 4 MiB value and did not read it ended a node with a 1 GiB heap. Responses had no
node-wide bound.

## Design

| Choice | Why |
|---|---|
| Each port has its own budget: an eighth of the heap, at least 64 MiB. One user gets three quarters. | The clients of one port, or one user, cannot displace the others. |
| Charges are rounded down to 32 KiB. | Ordinary requests take no lock. One connection per 512 KiB of heap bounds the rest. |
| Accounts of up to 256 KiB have a reserve of half the budget. | Large transfers cannot keep small ones out. |
| When memory is short, a connection that moved less than 256 KiB in a second is reset. | With refusals alone, stalled callers would keep the budget until their timeouts. |
| A request that waits for the node is not evicted. | Closing its connection would free nothing. |
| Past the connection limit, the user with the most loses its least recently used one. | Idle connections never keep a new client out. |
| HTTP decodes one request at a time, and writes in slices of 64 KiB. | Pipelined requests wait in the socket, and TLS copies only one slice to direct memory. |

## Measurements

`ClientLimitsIT` repeats the original case with a heap of 768 MiB. These cases ran once each against one node of a local
cluster, with a 1 GiB heap and 200 values of 4 MiB. No caller read. The last column is the time for a small write and a 4 MiB read
with the same certificate, retries included, starting 6 s after the requests were sent.

| Requests | Connections | Resident memory | Write and read |
|---|---|---|---|
| 4 MiB reads, with 1 GiB read from the device | 1,000 | 1,283 MiB | 7.7 s |
| The same as quorum reads | 1,000 | 1,267 MiB | 2.1 s |
| Transactions that read 4 MiB and write | 1,000 | 1,288 MiB | 0.1 s |
| Replays of a 4 MiB result, among small writes | 1,000 | 1,282 MiB | 4.3 s |
| Up to 20,000 pipelined `/healthz` each | 200 | 1,251 MiB | 1.0 s |
| Up to 20,000 pipelined `/metrics` each | 200 | 1,255 MiB | 0.1 s |

## Memory outside the budget

- The buffers of uncached reads were suspected, but each of a shard's eight load threads holds only one at a time.
- A replayed result is not charged while it waits for the customer's pending write. 600 replays of 4 MiB or 8 MB with both
  followers paused did not end the node, and heap histograms showed no growth. The lease of 360 ms probably ends them first.

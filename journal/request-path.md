# The request path: its limit and its cost

This continues [CPU time per operation](cpu-per-operation.md), with the same machine type and method. `kv` runs use one
shard per node, pre-touched heaps and 16,384 requests outstanding. `bank` runs use three `eu` nodes, 1,500 requests
outstanding and no moves. Thread times leave out the JIT compiler. No run had a wrong answer.

**The hosts are noisy.** One build gave 43 and 30 µs per `bank` operation five minutes apart, and one machine lost up to
53% of its time to other guests. Running two builds at the same time did not help: the clusters started at different
times, and half the rate doubled the share of the wake-ups.

## Roofline

Measured with small loops on the same machine:

| Step | Cost |
|---|---|
| A load that depends on the previous one, in 1 GiB | 250 ns |
| Three such levels for a batch of 16, whose loads overlap (on another machine) | 80 ns per item |
| Parsing a get, and building and encoding its response, in the cache | 150 and 100 ns |
| Allocation | 65 ns per KiB |
| Writing and reading 4 KiB on a loopback socket | 9 µs |

The limits below are estimates from these, for `kv` with large batches. The measured column splits a profile of 13 µs per
operation by stack, and counts the collector as a cost of writes.

| Per operation, on all three nodes | Limit | Measured |
|---|---|---|
| Read | 0.9 µs: parse and encode 0.25, lookup 0.25, TLS and socket 0.4 | about 4.5 µs |
| Write | 9 µs: leader 0.6, two transfers 2, and on each replica decoding 0.3, log 0.5, apply 0.3, checkpoint 1 | about 50 µs |
| Five reads and a write, per operation | 2.3 µs | 13 µs |
| Allocation | 0.9 KB: each message and record once | 5.9 KB |
| System calls | near 0 | 0.03 to 0.3 (two samples of 2 s); most are the store thread's `pread` |

Five times RheaKV is about 4 µs, so the target is within the limit, but only with writes four times cheaper. A write is
mostly serial cache misses and copies, spread over many methods.

## Changes

| Change | Its own gain |
|---|---|
| The caller's thread validates and encodes a request. The shard parses 16 at a time and encodes each response at once. Values are copied once. A ring replaces the map of attempts. (`4e3b3b5`) | `kv`, client I/O thread: 3.0 to 2.2 µs, of which about 0.3 moved to the caller. `kv`, shard: parsing, running and encoding fell from 25% to 20% of the profile. **`bank`: nothing in the server** (25.6, 28.7, 29.4 against 28.5, 27.4, 31.9 µs), and 7.6, 9.2, 9.5 against 8.3, 7.7, 8.9 µs in the client's I/O threads. |
| Request ids share a slot (`951a024`) | `kv` per CPU second, alternating: 54,500, 55,500, 55,600 without; 58,400, 65,800, 63,300 with. The store's thread fell from 3.1 to 2.1 µs. Not measured on `bank`, where half of the writes need a record for their idempotency key anyway. |
| The client prefetches the futures of a frame (`268f391`) | I/O thread, in the same runs: 2.75, 2.62, 2.60 without; 2.85, 2.41, 2.56 with. Within the noise. |
| Committed entries are prefetched 16 at a time, and the store's prefetch has fewer dependent loads (`c726087`) | One profile each. `kv`: applying 12.5% to 11.4%, prefetching for requests 9.2% to 7.1%. `bank`: applying 9.6% to 6.9%, in a run whose other shares also fell. Totals were within the noise. |
| No map for a customer's only proposal; a primitive map of home streaks | Not measured alone. Each was 1-1.5% of a profile. |
| A data command initializes Netty, Jackson and protobuf while picocli parses (`f38c5eb`) | `domicile get`: 0.70-0.82 s to 0.54-0.63 s, in five alternating runs. |

Together with the [store's changes](../docs/storage.md) and the change from G1 to ZGC, `bank` went from 31.3, 32.8 and 26.4
to 28.9, 24.6 and 22.1 µs in the server, and from 9.8, 9.8 and 7.7 to 8.8, 7.2 and 6.5 µs in the client's I/O threads
(alternating; `7ff14c4` and `98d27b1`). **The targets of 20 and 5 µs are missed.**

### Slots

Every write stored its result under its own request id for two minutes. In `kv` that was a dozen records per customer
beside one value, and each was inserted, written, merged and expired on three replicas. Now the client gives a write the
lowest slot that no unfinished write of the customer has, and the slot's record holds only the newest result.

A slot is released when its call finishes, also by a timeout. A late attempt then finds a higher counter and is refused,
or finds a lower one and is applied once, which its unknown outcome allows. The node skips the lookup for an id that is
newer than all stored ones, so a clock that steps back could let an old attempt replace a newer result. The client
therefore takes a new client id after such a step. In 3,000 simulator seeds, 27 reached the refusal, and none failed.

One pool of slots for all customers is simpler, but with 2,700 writes outstanding it would share almost nothing.

## Wrong guesses

- Trivial getters were prominent in the `bank` profile, so parsing later should have helped there too. Its batches are
  a dozen requests, which never left the cache. The time moved to the first access of the stored value.
- Protobuf's object graphs are not the problem. Parsing and encoding client messages are 4-7% of a node, so a hand-written
  codec could save about 3%. It was not built.
- Sharing an entry's array has a trap: a move's signed statements in the header would retain the entry's contents. The
  store copies the headers that it keeps.
- A put of 4 MiB seemed ten times slower than a transaction of the same size. It ran first, while the heaps grew.
- ZGC uses no huge pages unless `/sys/kernel/mm/transparent_hugepage/shmem_enabled` is `advise`. That gave 83,100 and
  80,100 against 77,700 and 77,600 per CPU second, far less than its distance to the Parallel collector.

## Not tried

- A list of departures, polled once per shard, could renew all of a client's confirmations of residence. By calculation,
  probes add 10-30% to the requests of `bank`, but only a few percent to its CPU time, and a first access still needs one.
- At 40,000 operations/s per I/O thread, half of the client's time is wake-ups and socket calls. That share depends on
  the poll interval and the number of connections, not on the code per request.
- Index lookups are 5% of `kv`. A complete hash table would cost 16-32 B per customer without compressed pointers.

# Erasure and moves under load

The figures and the machine are in `docs/erasure.md`, and the choice of store is in `record-store.md`.

## What the runs found

- **A backlog starved new moves.** With a replica down, 67,000 moves were started at 500/s. The last one had not cut over
  after 150 s. Each tick scanned the moves from the oldest and took 400 that were due, and a waiting move is due every
  second, so a shard with over 40,000 never reached the newest. Steps now come from a queue ordered by due time, with a
  separate one for open transfers and freezes. The second run drained in 177 s, limited by about 550 signatures/s
  per node.
- **A hash function kept contents.** The first heap dump at `done` held a key and a value, in the block buffer of the
  `MessageDigest` that fingerprints requests. `digest()` resets it lazily. We had expected Netty's buffers or the gateway's
  client; neither held a marker on the heap. Native buffers are not in a heap dump and were not searched.
- **Copies after `done` that were none.** All RocksDB runs and all merchant runs reported `foreign_copy` in a write-ahead
  log, 2 to 350 times. Of the 42 examples that we located, 41 began 501 to 503 bytes into a sector: the next sector's
  checksum had replaced the marker's last digits, so it named a neighbor. For the other, our search matched only the digits and
  was inconclusive. Markers now have check digits, and a repeat of the merchant run had no violation. Check digits only made
  the error rarer, and a real copy that a header cut was missed. The search now removes the header of each valid sector,
  and joins adjacent segments.
- **Freezing after 16 delta chunks was too early** (found by reading, so the old rule has no measurement). A 1 GiB copy
  takes 200 s, which can leave a delta that 16 chunks do not drain, and each freeze then stalls the writer for 2 s. The
  writer is now throttled only if 16 chunks barely shrink the delta. The 1 GiB move needed one freeze.

## Misses

- **Young JVMs.** At 550 moves/s after a 30 s warm-up, 6,700 moves were in progress and `done` p99 was 14.1 s. The backlog
  fell to 1,500 within 45 s, with no change. After a 90 s warm-up, on half the customers, the target held. Likewise 55
  moves/s on 20,000 customers, which load in 10 s, had a stall p99 of 655 and 766 ms, and 303 ms on 200,000 customers,
  which load in 60 s. We attribute this to compilation in nine JVMs on six cores, but did not profile it.
- **A backlog costs too much CPU.** In the second backlog run the two live nodes were saturated: about 180 elections
  during the outage, 15,000 moves still copying when the replica returned, and 118,336 misses among 4 M other requests. Each
  new leader asks again for every statement and repeats every decision, so 292,000 statements were signed where 201,000
  were needed. Limiting the settlements in progress, or signing statements in batches, was not tried.
- **550 moves/s can collapse.** Four repeats on later commits (one with ZGC and without the step queue) fell behind in
  their first seconds, with all six cores busy. Each waiting move adds the generator's payments and polls, so goodput stayed at 0 with up to 60,000 moves in
  progress, which all finished once no new ones came.
- **A late `startMove` moved a customer again.** After two of those runs, 8 and 36 customers resided in another
  jurisdiction than the generator expected, which it reported as violations. We read the tombstones of 15. Each had an
  extra move with the destination and home of an earlier one, begun within seconds of the customer's return. So attempts of
  the earlier request, which the generator repeats without an idempotency key, were executed up to 110 s late. An unknown
  outcome allows that for as long as request ids are valid, 120 s.
  A request that is older than the customer's return from the same move is now refused. Our first fix compared it with the
  start of the earlier move and refused nothing, because the late attempts were repeats, created after that start.
  Four overloaded runs with the second fix had no violation; in one of them the nodes refused 27 attempts.
- 550 moves/s with 5,000 ops/s needs about 7.6 cores, which explains the collapses on 6. On 13 it held for 7 minutes.
- With 24 cores for the servers and 20,000 ops/s, one run at 550 moves/s kept up: 49,242 moves, `done` p99 3.0 s, stall p99
  315 ms. Its generator lagged by 610 ms at p99, so its request latencies failed.
- **Bytes per erasure were not isolated** on the cluster. Ten times the data cost 1.15x the bytes at the device, but
  that includes the traffic, and in 45 s the larger store had not begun to clean. The store's own benchmark counts 22 KB
  and 12 KB per erased customer.
- **Other customers notice a 1 GiB move a little:** their write p99 over the floor was 11 to 35 ms, against 12 ms before
  it. One chunk of 512 KiB is in flight, so the copy runs at 5 MB/s. We did not try smaller chunks.
- **A move's memory** does not grow with the customer, but it does with the number of keys written behind the scan.

## Audit

The scanners find data by checksums alone. What may be present has to come from somewhere, though. Taking the newest
header of any segment would let a segment copied from abroad justify itself, so only segments that the manifest lists
count. A header in the log can permit data (a customer newer than the last checkpoint) but never forbid it, since it may be
uncommitted. It too counts only inside the manifest's range. Foreign files that replace a node's own live ones still justify
themselves, since nothing in a header names the jurisdiction.

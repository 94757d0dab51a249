# The simulator and the history checker

## Knowing the truth without hooks in the product

The checks need the allowed set of each customer at each moment. The options were a listener interface in the core,
decoding Raft entries in frames, and watching the `RecordStore`. A listener puts test code in the product, and entries in
frames may never commit. A replica stores a header only once it is committed, so a decorator of the store sees every
placement change at the first moment at which anything can depend on it. The erasure checks therefore run when `done`
commits, which is earlier than any report of it.

Durability works the same way: each `put` carries a numbered marker, and a decorator of the log notes the regions in
which a record with that number has become durable.

## Markers

The first marker was a prefix and one letter for the customer. 47 of the first 100 seeds failed falsely: the log's
sector headers split markers, and a checksum byte then read as another customer's letter. The letter is now repeated four
times. A split marker is missed, so values repeat theirs every 40 bytes.

The number in a write's marker had the same flaw. In seeds 2183 and 2603 at `e1fe4c8d`, a sector header cut its last digit, and the header's first byte
read as that of a purged write. The number is now written twice, in the same six bytes, so the seeds keep their schedules.

Every disk write is scanned once, which also records which customers a disk has ever held. The byte search at the end of
a move skips the other disks. It is 4% of the profile; no other method has more than 3%.

## The history checker

Knossos-style search is exponential in concurrency, and no such library was available. Versions order all acknowledged
writes, and a read can be placed at the first state that matches it, so only writes with an unknown outcome need a
search. Three rules prune those: a version that a read saw binds the write that can have made it; an unknown write needs
an unused version; and one that creates a record which nothing deletes cannot precede a read that misses the record.

## Limits of the fault model

- A suspended machine and a wall clock step never occur in one seed. A lease notices a suspension only by the wall clock.
- A restore brings back data that was erased after the snapshot. Such a disk is exempt for those customers until the final
  check, by which it must be clean again.
- An unflagged restore needs a peer that has received a durable position after the snapshot's. In seed 16768 a leader
  synced and committed one entry, and was rolled back 4 ms later, before its next frame. Its peers saw the same as after a
  power loss before the sync, and the entry was lost. Only `--restored` covers that case.
- A corrupted disk counts as unrecovered for the rest of the run, because a flipped bit may not have been read yet.
- A client's request is checked when it is sent, not when it arrives. That is the paused-client exemption.

## A wrong check

The first gap check required that the highest applied sequence number of a jurisdiction rises by one. Seed 4654 showed a
legal skip: after a restart an erase, which replaces all records, applied while its predecessor was still held. The check
is now per replica, which is stricter for every other change: a change that keeps records must be exactly the next one.

The lasting fault of the degraded phase first hit a random node. In seeds 14125 and 21008 the final scan then read an
old flipped bit on another node, and the jurisdiction rightly refused service with two replicas out. The lasting fault
now goes to the corrupted node if there is one.

## What the planted bugs showed

After 40,000 seeds had found nothing new in the product, 6 of 23 planted bugs survived 300 seeds each: four in leases, an
undetected old disk, and a late chunk. A stale read shows in a history only if the new leader has already changed the same
record, so reads are now checked against elections, and every election triggers reads. An old disk does harm only if the
third replica lags, so a restore now cuts a peer off. Chunks rarely overtook an abort until borders got noise of their own.
The stronger faults then found two more real bugs within 5,000 seeds.

## The campaign of 100,000 seeds

At e181db5, seed 42161 failed `LIVENESS`; the other 99,999 passed. Its move copies 300 chunks of 420 bytes, one per round
trip of 155 ms. Fifteen seconds after the faults healed, the balancer moved the source's leader, and the copy began again
at its first chunk. In a diagnostic run with a longer limit, the move was `done` 64 s after the faults healed. The limit is
unchanged. With a window of chunks (`move-flow-control.md`), seeds 1 to 100,000 all passed at 15b8ac2.

At that commit all 24 planted bugs are caught, `OLD_DISK_UNDETECTED` included, so the narrower restore fault still finds it.
At ac70572 all 25 are caught, in 7 minutes on 8 cores.

After the changes to the log, the store, request ids and the support time, seeds 1 to 100,000 all passed again at f73ceef.

## A search that ran out of backtracks

At 1d602ea, seed 58709 failed `HISTORY` with `SEARCH_EXHAUSTED`; the other 99,999 passed. The history is linearizable. The
search skipped an unknown delete, overwrote a record that a pending read had returned, and then tried the orders of about 60
unknown writes after the last known version. Two changes to the order of choices did not help. The search now abandons a state
in which the first pending read can never match. The backtrack limit is unchanged.
With that change, seeds 1 to 100,000 all passed.

The duration and the counter coverage in `docs/simulator.md` are from the campaign at 69e4b63, where all 100,000 seeds passed too.

## Campaigns after streaming, deltas and read-ahead

Each change had passed a few hundred seeds. That was too few for the bugs between two changes. [bugs.md](bugs.md) has the causes.

| Commit | Seeds | Failures |
|---|---|---|
| `2c937c4`, and shortly after | 15,518 | 13: a group did not return to its home |
| Shortly before `079bc93` | 48,000 | 7: stale reads after a delta |
| `079bc93` | 100,000 | A move lost acknowledged writes. Two more were errors of the checkers, which were corrected. |
| `e015379` | Another 100,000 | A move was too slow. |
| `be3a0f7` | 1 to 100,000 | None. All 48 planted bugs are revealed. |

## Errors of the simulator around recoveries

Seeds 7,001 to about 28,000 at `eae34b58` had seven failures. Four were bugs of the product. The others, and seed 70605, were not:

- **Seed 28222 (`RECOVERY`).** A leader read a committed departure for a `start_move`, and asked the destination over a slow border. It lost its quorum
  half a second later, and answered 106 ms after the disaster. It had read nothing after the loss, and the answer was true. The check now accepts
  a committed move in the answer to a `start_move` that arrived before the loss, and nothing else.
- **Seeds 21093, 27967 and 70605 (`LIVENESS`).** A recovery without lost writes made the disk of a removed node a holder again. In the first, an outdated
  replica lacked its release. In the second, the removal committed between the order and its start. Moves then wait for `disk retire`, as the runbook says,
  but the simulated operator did that only after a disaster. It now also retires a removed node's disk if an order has named it as lost or as a former host.
  `RemovedNodeRecoveryTest` fails without that. Seeds 7110 and 11882 at `cfdd77a8` are like the second, and pass with the corrected operator alone.
- **Seed 8552 at `cfdd77a8` (`LIVENESS`).** A destroyed region was started again for a recovery, which cancels its replacement. An older edit then removed
  the one node by which the operator recognized that, so it kept asking to replace a running region. The product rightly refused. The operator now remembers the restart.
- **Seed 12244 at `cfdd77a8` (`LIVENESS`).** An order named a former host in a run without catalog agents. Such a node signs its release under the first map of
  the new incarnation, which only an agent writes. In these runs the operator now installs that map, once per process.
- **Seed 8306 at `c9e31781`.** A failed read during the poll for due transactions ended the run. It now stops the node, as on the real loop.

Dropping a removed node's disk from the order was rejected on paper: a release covers one partition, and the reports do not tell a drained node from one removed as dead.

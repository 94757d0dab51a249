# Transactions across customers

## Problem

A payment spans two customers, and an application that died between their writes left money debited and not credited. Shards of different
indexes cannot talk, and contents must not pass between customers. So the client coordinates, and each node has an agent for dead clients.

## Decisions

All alternatives were rejected by reasoning. A payment takes a probe and four entries, or three and a share of a batched forget.

| Question | Rejected | Chosen |
|---|---|---|
| The ballot | The client's clock: one fast client would fence all others. | The lowest prepare time. A refusal names the time that the retry must exceed. |
| The fence's lifetime | For ever: work is in the heap, and would grow with the customers. | A header also fences ballots 8 s below its commit time, which never falls. The stored fence is then removed. |
| A decider that does not exist | A fence would mark its id as used. Without one, a late decide could follow its creation. | The client confirms the decider's existence before it prepares, from its cache or by a probe of the nearest replica. |
| A keyed call whose other part fails | Storing the failure in the abort: the agent may have aborted first. | The first part is sent again with the failure. It replays the key's result, or stores the failure. |
| Wait-die with two parts | Always aborting the younger: a busy payer would cause many retries. | The only prepare holds no lock, so it always waits. |
| Writes behind a pending resolve | They would need a version offset at a takeover, which would outdate the intent's version. | They wait for its commit. |
| Finding partial transactions | The feed's journal: it keeps minutes, and copies every write. | Each part leaves an expiring link to its counterparts. |
| The version of an aborted intent | Giving it to the next write: a recovery can lose that write and the abort, and commit a decide that a deposed leader had kept. Two contents would share a version. | An abort raises the header's version. |

## Cost

Three nodes ran on a machine with a load average of 30 to 80, so only the ratios count. Each row is one run.

| Traffic | CPU time of the nodes per operation | Device bytes |
|---|---|---|
| 6,000 one-customer payments/s, one shard per node | 244 µs | 6.8 KB |
| 6,000 transfers/s, the same | 452 µs | 15.9 KB |
| 30,000 transfers/s offered to that shard, which is twice its capacity | 264 µs, at a steady 14,000 to 15,000/s | 26 KB |

Cycles are more than half of the first row, so the ratio of 1.9 rises with the load. In the profiles, executing took 3.3 times as long for a transfer, and
applying 4.8 times.

- The two indexes of open work took 11% of the shard's time. They now compare keys directly, copy no header, and have one tree per digest prefix. The profiles
  afterwards, which were of overloaded runs with more open work, showed 12 to 16%, so no gain is proven. The time goes to cache misses.
- The first runs at 40,000/s fell to no goodput at all, which looked like a collapse by lock timeouts. It was the generator: it had one thread, which drives
  about 20,000 transfers/s. It now counts a transfer as six requests. Overloaded nodes keep their goodput, because a client sends a transaction's later steps by its age.

## What the simulator found

- A resolve first took the header's next version. After a recovery had raised the header, the record got another version than the
  acknowledged one (1 of the first 100 seeds). It now keeps the intent's version, and ends all deltas by a mutation of version 0.
- A fenced retry started 2 µs above the highest logged time, which the bound on commit times refuses. The refusal had named a time that no entry had.

- Residence filters also confirm ids that were never created. A payment to such an id then locked the payer, and an inquiry stored a fence, after
  which the id could be neither read nor created (seed 206 at `6dc17495`). The check of the decider now ignores filters. Creating a customer over
  a fence was rejected: that header equals a reserved id's, and ten places test for an unused id. An inquiry from before a recovery stores no fence
  for an unused id, since its incarnation already refuses the decide.

## Open

- The search after a recovery misses a surviving part that has moved abroad, and runs while customers are served.
- A lazy forget, in the decider's next decide, would save the fourth entry. It needs open decisions outside the heap.

## One run on an idle machine

At `6cbd253e`, with the default shards, `transfers` at 40,000/s with a region loss was overloaded from its first window: a goodput of 20,402/s, 2,431,564 misses, and no violation.
The cause is not profiled. On the same machine, a read in an HTTP batch of 128 cost 24.6 µs, and 57.5 µs in one of 16.

# Transactions across customers

## Problem

A payment spans two customers, and an application that died between their writes left money debited and not credited. Shards of different
indexes cannot talk, and contents must not pass between customers. So the client coordinates, and each node has an agent for dead clients.

## Decisions

All alternatives were rejected by reasoning. No cost has been measured. A payment takes four entries, or three and a share of a batched
forget, so it probably costs about four writes.

| Question | Rejected | Chosen |
|---|---|---|
| The ballot | The client's clock: one fast client would fence all others. | The lowest prepare time. A refusal names the time that the retry must exceed. |
| The fence's lifetime | For ever: work is in the heap, and would grow with the customers. | A header also fences ballots 8 s below its commit time, which never falls. The stored fence is then removed. |
| A decider that does not exist | A fence would mark its id as used. Without one, a late decide could follow its creation. | The client confirms the decider's existence before it prepares, from its cache or by a probe of the nearest replica. |
| A keyed call whose other part fails | Storing the failure in the abort: the agent may have aborted first. | The first part is sent again with the failure. It replays the key's result, or stores the failure. |
| Wait-die with two parts | Always aborting the younger: a busy payer would cause many retries. | The only prepare holds no lock, so it always waits. |
| Writes behind a pending resolve | They would need a version offset at a takeover, which would outdate the intent's version. | They wait for its commit. |
| Finding partial transactions | The feed's journal: it keeps minutes, and copies every write. | Each part leaves an expiring link to its counterparts. |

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

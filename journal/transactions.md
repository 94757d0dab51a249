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
  about 20,000 transfers/s. It now counts a transfer as six requests.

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

## The collapse under overload

At `6cbd253e`, on an idle machine with three shards per node, `transfers` at 40,000/s was overloaded from its first window: a goodput of 20,402/s, 2,431,564 misses,
and no violation. We suspected hot payers, but the workload draws them uniformly, and it collapsed before the region loss.

A run at 20,000/s on a busy machine showed the cause by stream: the merchant got 30 of 5,000 payments/s.

- Once a shard refuses a request of a hot customer, each call for that customer needs a token, which its response returns. The check of the
  decider's residence took one too, but is never sent. So a client started at most 100 transactions/s, and their decides queued behind further checks.
- A transaction took its lock before it queued for its decider. After 500 ms the agent fenced it, so any longer queue commits almost nothing,
  and costs an inquiry, an abort and a retry per payment.
- The waiting purchases filled the generator's backlog, which then dropped transfers too.

The earlier claim that overloaded nodes keep their goodput held only with one shard and no merchant, where prepares and decides share a queue.

| Option | Judgement |
|---|---|
| A longer intent timeout | Not built. A dead client's locks would outlast the outage limit of 1.5 s, and a longer queue collapses all the same. |
| The check waits in the link's queue, or hands its token to the decide | Not built. Each covers one kind of overload, and a drained queue would release all checks at once. |
| One window per client | Not built. One unavailable partition or hot payer would fill it. |
| A window per partition of deciders and per busy decider, driven by the latency of decides | Chosen. It needs no timer, because it admits in order of arrival. |

With the window, a check without a token, and priority for steps that release locks, the same run served 16,232/s instead of 9,138, and the merchant 2,051 instead of 30.
Each is one run, in which the shards waited for a core more than twice as long as they ran. The three changes were not timed apart.

Two further changes come from a profile at 6,000/s with one shard:

| Change | Cost before |
|---|---|
| A direct-mapped cache in front of the trees of due work | 3.6% of the shards' time, and 6% under overload |
| The agent leaves decisions of the last 250 ms to their clients | A merchant always has open decisions, so the agent repeated up to 256 resolves per round. |

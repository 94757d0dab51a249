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

| Change | Effect |
|---|---|
| A direct-mapped cache in front of the trees of due work | The index fell from 3.6% to 1.3% of the shards' time. |
| The agent leaves decisions of the last 250 ms to their clients | A merchant always has open decisions, so the agent repeated up to 256 resolves per round. Not timed. |

## A hot payee starved

With those changes and six shards per node, an idle machine no longer collapsed, but served the merchant only 6,170 payments/s, from before the region loss on.
Earlier, with six shards and none of the changes, the merchant had collapsed within 20 s.

At 10,000 writes/s a customer is hot. Its requests then got 15% of the loop, charged threefold, and the spare time of cycles that were less than half full. A decide takes
17 µs, so a loop that is half busy serves about 3,000/s by calculation, and sleeps. That is less than the rate at which a customer stops being hot.

Wrong guess: the merchant's checkpoints lagged, since the failure came late in the runs. Its shard's unsaved changes stayed level at about 110 MB.

| Option | Judgement |
|---|---|
| A higher threshold | Not built. The backlog after a region loss would cross it, and the customer would never recover. |
| Decides bypass the hot queue | Not built. An overloaded merchant would delay all customers of its shard. |
| A share of 35% for small decides, charged once | Chosen. Other hot requests keep their share. |

10,000 purchases/s and 3,000 transfers/s ran for 60 s on a machine with a load average of 70, once before and once after. The goodput rose from 11,037/s to 12,989/s, and the misses
fell from 92,284 to 0. The second build also had the changes of the next section. The effect on other customers beside an overloaded merchant is not measured.

## Convoys on hot payers

An independent run had 25 transactions/s of 2 to 5 parts among 16 customers. After an outage, 7,000 repeated calls never drained, and ordinary writes of those customers failed too.
A transaction held one lock while it queued for another, until the first timed out. An ordinary write queued behind every earlier prepare.

| Change | In `TransactionConvoyTest` |
|---|---|
| A client lets two transactions compete for a lock | 31 of 1,000 conflicting transactions commit before their timeout, instead of 11. |
| One, if it has several locks | 44. The others are refused unsent. |
| A released lock wakes prepares last | A write returns before 10 of 20 queued payments, instead of after 15. |

Each client has its own limit, so hundreds of clients can still queue for one lock.

## What bounds the CPU time

A payment takes 4.6 times the CPU time of a one-customer payment, and **the minimum of 3.5 is missed.** It has four entries with 13 mutations against one with three.
The profile is flat: parsing the work in headers, its lookup in the store, and decoding the steps are about 3% each. Only removing the forget could close
much of the gap. Delaying it until the payee's next change would help only with few customers. Using the link as the decision needs another way to drain before a move or an erasure. Neither is built.

## Slow disks are no congestion

With every sync 150 ms slower, each decide took over 250 ms, so the windows shrank to their minimum: 158 of 1,000 transfers/s, beside 8,000 other operations.

| Option | Judgement |
|---|---|
| A larger minimum window | Made plain reads miss in an earlier trial. |
| Subtract the shortest recent latency | Not built. Under lasting overload that minimum rises too. |
| A decide reports the duration of its commit. The window reacts to the rest, and the intent timeout is at least four mean commits. | Chosen: 1,010 transfers/s in one run. The two parts were not measured apart, and the overloaded `transfers` workload was not run again. |

# The backup of a customer who moves

**Problem.** The source's agent erased a customer at the cutover, and the destination's had it only after its next snapshot. In between, the customer
[was in no backup](bugs/arrived-customer-is-in-no-backup.md).

## Design

The source's nodes still erase at once. Its agent keeps the history, and the leader's request for the statement releases it. The leader repeats `DECISION_ACTIVATE`, and sends
that request once a reply lacks `awaits_backup`. The destination omits that field if:

1. it has no active agent, or only agents of 0.4.0;
2. one agent has confirmed, after a checkpoint, that it has a snapshot of the customer's present stay from the present incarnation;
3. it has committed the customer's erasure; or
4. the customer has left again, and that move is released.

A lost, quarantined or damaged customer without such a snapshot keeps the source waiting until an operator restores, releases or erases it. The restore of a lost customer
used to wait for the source's `done`, which was a deadlock in the first test. It now keeps the arrival unsettled instead, so that later moves wait.

**No deadlock.** `done` waits for lower attempts. The release waits only for higher ones or for one agent, and never for `done` or a statement. Between two full agents, a move
and its return both wait, since no other backup exists. An erasure ends both waits.

**In the agent,** the header's `PendingPurge` also marks the last change before the departure. The chains up to it are invisible to seeds and restores, so a seed of the source
gets a tombstone. After a return with a complete snapshot, `HistoryRewriter` drops only the earlier stay. The agent keeps such a history only from level 2 on, since
[release 0.4.0 misreads it](bugs/agent-rollback-misreads-retained-history.md).

**Limits.** The customers who wait for one destination's backup get a quarter of the limit of unfinished moves, and so do purges. Neither counts against erasures.

## Rejected by reasoning

| Option | Why not |
|---|---|
| Delay the cutover, or the nodes' erasure | Writes, or the residency on the nodes, would depend on an agent. |
| Replicate a flag "covered" | It needs a feature level and a commit per move. A new leader can ask again. |
| Compare the destination's restore point with the arrival | A restore point passes postponed snapshots, lost customers and those who have left again. |
| Wait for all agents of the destination | One dead agent would block moves, although a backup exists. |

## Legal holds

A move of a customer under a hold without `blocks_move` erases the source's history too. That stays so:

- A hold has never preserved history: superseded versions leave the backup after the retention, whatever the holds. Whoever needs them must export them in any case.
- The manual promises that such a hold moves with the customer, and that the source keeps nothing after `done`. Only copying the history abroad would satisfy both, and no
  other contents than the present records may cross a border.
- Refusing the move would remove the difference to `blocks_move`. Delaying `done` for the retention would keep the customer's data for a week in a jurisdiction that it must leave.

The manual now says so beside `--blocks-move`. `LostMovesIT` checks both kinds of hold.

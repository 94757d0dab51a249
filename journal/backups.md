# Backups

## Problem

A bad deploy corrupted 1,000 customers, and nothing could bring them back. A copy of a directory keeps customers who have left, so a backup must
erase like a node, before `done`.

## Decisions

| Question | Choice | Rejected by reasoning |
|---|---|---|
| History | One record per mutation, keyed by the key and the inverted time, in a `SegmentStore` | Snapshots and a list of changes. Reading a time would need a sort, a repeated event would need a check, and every snapshot would have to be fetched again once per retention. Here a write is blind and idempotent, and a read is one scan in key order. |
| Old history | A local pass drops superseded versions, eight times per retention. | Renewing snapshots, which reads the whole jurisdiction from the nodes |
| The agent as a holder | The map lists it, and each leader adds it to its holder set. Retirement is an edit of the map. | The map alone: a leader with an old map would finish a move without the agent. |
| Erasure requests | The agent polls every shard each 200 ms. A request has the customer's header. | The feed's departures: a lagging agent would delay `done` by its lag. |
| The agent's shards | Those of the nodes, so each polls one shard per node | Its own number of threads, with a handover of every erasure |
| The position | A record of the store, written after the checkpoint that covers its events, and saved by a second one | A file beside the store, with its own checksum and its own behavior on a full disk |
| Idempotency keys | The journal names the key, and the feed's reader looks up the result. | The result in the journal: it can have 8 MiB, and every feed would pay for it. |
| Undone keys | One system record lists each restore's range of versions, and only a replay reads it. | Rewriting the results, of which a merchant has millions |
| The error of an undone key | A flag on `idempotency_mismatch` | A new wire code, on which a 0.3.0 client fails with a null pointer |
| Restore | The command joins an export with the backup, and writes the difference as one change. | Clearing the customer: the feed would send a snapshot, and unchanged records would get new versions. |
| A restore point that covers all acknowledged writes | The highest hybrid time behind a read point of each partition | The operator's wall clock |

## Generations

The first design used the nodes' generation as the store's. A recovery breaks that in both directions. It raises the generation of a lost customer,
whose only records are in the backup, and it can lower that of a restored one. So the store has its own counter, and the nodes' generation and
incarnation fence pages.

If both ends of a move lose it, the customer is served in the source again, and the destination's backup has a copy that no node knows. The agent
therefore erases arrivals that a recovery has forgotten, and counts as a lost disk until it has.

## What the simulator found

Seed 1087 read a resident without records at a published restore point. A time was published once the snapshots that had been read with it were due
to be complete, but a later window could break such a snapshot. A time is now published only at the end of a window in which every snapshot is complete.
Otherwise a short window follows at once. A replay at `10b1eb18` confirmed the cause: the restore point at 10.7 s waited for a postponed snapshot of 16.5 s,
which turned out to be complete only at 24.3 s. `BackupTest.publishesNoRestorePointWhileSnapshotsExpireUnfinished` fails in the same way with the old rule.

Three scripted tests first missed their planted bugs. The next window's departure erased a late page before any checkpoint. An erasure's notice gave
the destination a header, which a move to a third jurisdiction does not. And a recovery raises the generation above the backup's only after an earlier
tombstone.

## Purges

A purge raises the generation of a resident. Erasing on its request would remove the customer's only backup, for as long as the agent lags or its volume is
full. The request first waited only for the new header from the feed, which [left the customer in no backup](bugs/purge-erases-only-backup.md) until its snapshot was complete.

## Measurements

There is one run: 60,000 bank customers in one jurisdiction, one shard, and a profiler attached. The agent shared 4 cores with 3 nodes, at a load average of 52.

| Quantity | Target | Result |
|---|---|---|
| First backup | 150 MB/s | 736 MiB of repository files in about 9 s, or 85 MB/s. The shard's thread used 3.8 s of CPU. |
| Lag | 15 s | 0.7 to 1.8 s when idle. Not measured under load. |
| `done` p99 with an agent | 5 s | Not measured |

## Open

- Only 55 seeds with an agent were checked one by one, before the change for purges.
- A full repository and damaged metadata are tested only in the simulator.

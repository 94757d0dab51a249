# A boundary around Raft

## Problem

The data path was about to change, and Raft could not be separated from it. `LogEntry` parsed customers' changes,
`RaftLog` scrubbed by digest, and `PersistentState` encoded erasable log records. Nine classes formed one cycle through the
fields of `RaftGroup`, and took everything else from `ShardContext`. The only unit test covered quorum arithmetic, so a race
could be reached only by a simulator seed.

## Options

Only the chosen ones were built; the others were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Output of the library | A batch to persist, send and apply, as in etcd. The shard already shares one sync and one frame per peer, and a batch would reorder effects, so traces could not be compared. | Calls on narrow interfaces. Raft still decides which messages wait for the sync. |
| An opaque payload | A wrapper with term and payload, which is one more object per entry. A type parameter, which every user of `RaftGroup` would carry. | The host implements `LogEntry`, and casts back in one method. `Transport.sendAppend` takes an index range, so Raft touches no bytes. |
| Naming a replica | An interface that `RemoteReplica` implements, which needs casts wherever Raft returns a replica. | The value `Topology.Replica`. The host resolves it. |
| Role changes | Returning the change to `RaftGroup`. A follower adopts a term in the middle of handling an append, and continues. | The four methods of `RoleTransitions`. Calls still go upward, but no role sees `RaftGroup` or another role's fields. |
| Tests | Recorded traces alone, which a rewrite makes agree with any bug. | Traces for the steps that matter, plus `expect` lines and two safety checks that no rewrite changes. |

The holder set stays in Raft. It names disks and no customers, and it is part of every log base.

To move payloads into an arena, replace `PartitionEntry` and its uses in `GroupStorage`, `GroupTransport` and `Partition`.
`RaftLog` would still hold one object per entry. Removing that changes its ring, `Leader.propose` and the loop in
`Follower.receiveAppend`; elections, leases and replication read only terms and byte counts by index.

## The rest of the core

`ShardContext` became `LocalShard`, `LocalClock`, `Counters`, `ShardHealth` and `BackgroundSigner`, and each class takes
those that it uses. That shows what the locator hid: `MoveDriver`, `RecoveryCoordinator` and `Reconciliation` have 13 to 15
constructor parameters, the first two partly for the objects that they build. They are the next classes to split.

## Evidence

The simulator hashes the time and bytes of every message. For seeds 1 to 600, that hash and all counters were equal before
and after the change.

We applied 31 faulty edits to the library, one at a time. The first 27 scripts caught 26. Three new scripts and one more
step catch the rest:

| Edit that survived | Why |
|---|---|
| No monotonic expiry of a lease; expiry counted from the reply | The wall clock's expiry hid both. A script now sets that clock back. |
| A vote outlives the voter's session | It shows only if a candidate needs two remote votes. |
| An untrusted replica's term counts for another one's recovery | No script had a leader beside two untrusted replicas. |
| A claim's commit index exceeds the matching prefix | An append always repaired the log before the first claim. |

With the planted bug `VOTE_FROM_EMPTY_DISK`, the new check for two leaders of one term stops a node in seed 4. The
simulator's own checks first caught that bug in seed 43.

# Idle groups

## The problem

The partition count is fixed when a cluster is created, so it limits growth. More partitions were expensive even without requests:
an idle shard used 10% of a core with 64. With 1,024 it used 89%, had 31,480 elections in about a minute, and never became healthy.

A profile with 64 partitions had 793 samples of the loop: 168 in periodic tasks, 153 in the groups' ticks, and 213 in heartbeats and
their replies. No single method dominated. Two scans were quadratic while groups caught up, because each claim examined all groups:
the postponement of a failback, and the rate factor of a backlog. A later profile of the start found a third, in which each bootstrap
query checked whether all groups were empty (34% of the loop).

## The design

**Heartbeats are compressed, not redefined.** Each heartbeat still claims every group and term, and each reply still answers every
claim. A message lists only the rows that have changed since the last acknowledged round, and the receiver keeps a table. So the
argument for leases is unchanged, and loss, repetition and reordering need no case of their own.

**A partition is suspended when one predicate holds.** It is the unit because its three groups share held changes, holder checks and
merges. A suspended group reads its support from the last exchange with each peer, and is resumed before a changed row takes effect.
A change of a peer's condition wakes all partitions, which costs what every tick used to cost. Late heartbeats wake them after 200 ms,
before the pre-vote at 360 ms.

**An audit evaluates the predicate again** for one suspended partition every 50 ms, and in the simulator on every tick. It finds a
missing wake-up, but not work that the predicate does not describe. Only the liveness checks find that.

These options were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| One support epoch that revokes all standing claims when any answer changes | Each handover would cost every lease on the link a round trip. |
| A timer per group | Each heartbeat moves every group's timer, unless the timers belong to the peer anyway. |
| Running a skipped tick in the simulator, to see that it does nothing | The tick changes state, and would hide the missed wake-up. |

## What failed

- **Nothing was suspended during an outage:** 154,200 group ticks per second on two survivors with 256 partitions. Their stored answers
  to the dead leader differed from what they would now answer, so the predicate was false. Ignoring that link would have repeated
  support for a deposed leader on its return. The answers are now retracted when its heartbeats lapse.
- **With 1,024 partitions, the status for the catalog was 40% of what remained.** A suspended partition now keeps its rows, and the
  holder disks are summarized once per change.

## Measurements

Three nodes of one shard ran on three cores of a shared, heavily loaded machine. The changes were measured only together.

| Partitions | Idle loop, % of a core: old | New | Seconds until every group is at home: old | New |
|---|---|---|---|---|
| 6 | 4.2, 4.3, 4.3 | 4.1, 4.3, 4.7 | 26.4, 8.4, 8.2 | 32.1, 9.5, 9.8 |
| 64 | 8.0, 8.1, 8.3 | 4.0, 4.2, 4.2 | 47.6, 10.2, 10.9 | 48.3, 10.0, 8.4 |
| 1,024 | 89 | 6.6, 7.3 | Over 60 (one run) | 39.2, 37.2, over 60 |

- The CPU figures for 6 and 64 are three windows of 10 s of four clusters that ran side by side, about 150 s after their start. Those
  for 1,024 are from separate runs, at most 10 s after the start had ended or timed out, and include the shard's storage threads.
  Measured that way, old and new took 9 to 11% with 6 partitions, and with 64, 11 to 13% against 8 to 10%.
- Old and new starts alternated. A build used the same cores during the first round. Twelve other nodes started on them during the
  last start with 1,024 partitions.
- The remaining 4% does not depend on the partition count, and was not profiled.
- A start with 1,024 partitions still takes 6,600 to 7,900 elections for 3,075 groups. The probable cause is that each campaign repeats its
  requests every 30 ms, while the code is not yet compiled.

In the simulator, a jurisdiction's 30 idle seconds took 6,930 group ticks and 162 listed claims with 4 partitions, and 7,023 and 169
with 256. The catalog's partition receives the nodes' reports, so it is often active.

## The default stays at 6 partitions per shard

The condition for 64 was a loss of less than 3% under `bank`. These are three alternating runs of the new code on a quiet machine, with
`eu` alone at 80,000 operations/s and one region paused and resumed. None had a violation. The generator was disturbed in the first
run with 64.

| | 6 partitions | 64 partitions | 6, old code |
|---|---|---|---|
| Shard time per read, µs | 5.73, 5.77, 5.40 | 5.47, 6.45, 5.68 | 5.64, 5.91 |
| Per write, µs | 38.8, 38.6, 37.0 | 44.2, 53.1, 47.2 | 37.3, 38.3 |
| Per cycle, µs | 64, 68, 62 | 82, 87, 73 | 65, 68 |
| Allocation per operation, bytes | 740 | 1,010 | |
| Outage, ms | 757, 668, 584 | 1,321, 884, 928 | |

At this rate no partition is idle, so suspension cannot help. The loss is in writes and cycles. The probable bound, which no profile has
confirmed, is that appends, acknowledgements and commits are batched per group: with ten times as many groups, nearly every entry pays
for its own. The takeover also runs ten times as many elections. Appends and votes that span groups would address both.

## The rules as built

| Wakes | Event |
|---|---|
| Nothing | A read under the lease |
| One partition | A proposal, a Raft message, a changed claim or answer, a wait for a heartbeat round, a merge |
| All | A change of a peer's session, reachability or health; heartbeats or replies that stop for 200 ms; a new map, recovery plan or attestation |

Nothing is suspended while the shard is unhealthy or postpones the return of its groups.

Every 50 ms the shard checks that one suspended partition is still idle. If it is not, the shard wakes it, logs an error and counts
`wakeups_missed`. New periodic work must wake its partition, and add its condition to `IdleDetector.isIdle`.

Two costs remain for each idle partition: its row in the node's report to the catalog, once a second, and its groups' hard states and
bases in each mark of a checkpoint.

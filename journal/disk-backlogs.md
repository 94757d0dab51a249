# Backlogs from the log on disk

## Problem

Survivors kept a lost region's [backlog](catch-up.md) in the heap. With heaps of 2 GiB that filled them, at full size a collection of
21 s overlapped the return, and a longer outage ended in a merge.

## Design

The alternatives were reasoned about, not built.

| Choice | Alternative | Why |
|---|---|---|
| Retention only delays the reuse of truncated segments. The manifest does not know it. | A durable start of retention | No format changes, a start reads none of it, and damage there cannot cause distrust. A start would otherwise have to compare millions of owners with tombstones. The cost: a survivor that restarts loses its backlogs. |
| A mark of a checkpoint is the index by group: it logs all unapplied entries again, so the applied index and the position suffice. | An index of blocks by group | A block has entries of many groups, so such an index would select most blocks. |
| One scan per shard and receiving node | One per group, or one partition at a time as before | Those read the log once per group or partition. The shards of one log still read it once each. Groups behind a blocked follower get their own scan after 1 s. |
| The history of terms identifies superseded entries. | Logging truncations | An index and a term identify an entry, except after a recovery's replacement, which ends the retention there. |
| Only retained segments have their owner index in files, of 64 MiB of log each. | Files for every sealed segment | The rest is bounded by the checkpoint size, and normal operation writes nothing more. A damaged page makes the erasure read all blocks. |
| An entry without contents that no tombstone covers fails the read, and the follower merges. | Sending it, and letting a copy fill the gap | A recovering replica would regain its trust with a hole. |

## Measurements

Single runs of one jurisdiction with heaps of 2 GiB: three nodes on 6 cores and the generator on 3, on a shared machine. The earlier
version was not run beside them.

| Run | Result |
|---|---|
| 800,000 customers. A region misses 120 s of 50,000 writes/s, as many entries as in `scale-long-outage`, and restarts under 30,000 operations/s. | Passed, without a miss or a merge. Slowest request 578 ms, the region loss included. Caught up after 50 s, of which 40 s are the pacer's schedule; leading after 61 s. |
| `scale-second-failure`, 4 M customers, ended by a time limit before its report | The 2 s around the second failure served 26,567 of 30,000 operations/s, and the next 2 s served 33,404. The first region had caught up about 11 s after its return. |

The documents of `scale-second-failure-merge` no longer exceeded the retained log, so it now writes 4.4 GiB during the pause. A lower limit would have needed a new option, and a restart of
the survivors an outage of its own.

In 120 seeds, 51 read backlogs from the log, 17 sent purged entries, 16 rewound a scan, 32 erased selectively, and 2 had a failed read. None met
a superseded entry, which `DiskBacklogTest` scripts. No test is known to reach the split of a scan, or the limits by time and by slow purges.

## The receiver's checkpoints

A node that had missed 6.4 M entries applied 120,000 per second, with its shard at 0.6 cores. Its checkpoint wrote 25 to 28 MB/s on a busy disk, and
the unsaved changes stayed at their limit. The store waited for each 256 KiB to reach the device, and the two threads waited for each other after every 256 customers.
A checkpoint at its limit now takes 1,024 customers per step, which gained about 10% in one run, and hands over 2 MiB at a time. The second change was not measured alone. The
node's start is in [its own entry](restart.md).

`scale-long-outage` then passed on an idle machine, with a catch-up of 48.6 s, of which 6.8 s precede listening and 40 s are the pacer's schedule. With 2.7 cores of steal and a load of up to 200, it
took 74.8 s and failed. `scale-second-failure` passed with an outage of 1.3 s. Each is one run.

## The survivors' first seconds

In `bank`, 18 to 36% of `eu`'s writes exceeded their limit during the first 10 s of a catch-up, and 1% afterwards, at the same pace. We suspected code that had never run:
the warm-up had no backlog from disk. Counters showed two further gaps in it. Its requests kept going to the isolated node, and four of its nine elections
split their votes until that node returned. It now has all three. A profile that was meant to confirm the cause ran on a starved machine, and showed nothing.

## Wrong guesses

- A superseded entry that is sent would trip a Raft invariant. With that planted bug the follower merged in one schedule and failed an invariant in another, so the test now searches its disk for the superseded bytes.
- Scripts with one customer would exercise the scan. Their backlog exceeded the store, and was dropped.

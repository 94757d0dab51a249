# Catch-up by what was missed

## Problem

A replica that was behind every log copied each changed customer whole. After 25 s away, a node copied 300 MB in up to 42 s,
because a few customers of 120 MB had taken small writes. The [backlog in memory](catch-up.md) avoids that only until it outgrows
the heap, or its holder restarts.

## Options

| Option | Built | Reason |
|---|---|---|
| Ship the log from disk | No | Ten minutes at 33,000 writes/s are about 10 GB per node, by calculation. Every purge and every start would cover them, and a growing log writes each byte twice, since it preallocates with zeros. |
| Send the runs that are newer than the receiver | No | It needs no versions on deletions, but one merge of runs during the absence makes the whole customer new. |
| Compare hashes of key ranges | No | It needs no markers, but both sides read the whole customer, and random keys such as idempotency keys touch every range. |
| Send the records and deletions above the receiver's version | Yes | One round trip. Only the sender reads, and only the extents whose highest version is above the base. |

## What the delta needed

| Gap | Solution | Cost |
|---|---|---|
| Deletion markers had no version | They keep that of their transaction | 8 B per marker |
| Stored results had version 0, and a failed condition or a re-home raises no version | They get the next version, so a delta may repeat them | 2-4 B per entry |
| A marker is dropped, all records are replaced, or an old release wrote a mutation | The descriptor's delta floor rises, and older bases get a full copy | 8 B per customer, in the index too |
| That would happen during most long absences | A shard keeps its markers while a replica is silent or behind | Markers stay until the oldest run's next merge |
| A delta can exceed memory, and must be installed atomically | It is an import that starts as a copy of the unsaved changes, spills like any other, and is laid over the runs | |
| A restarted replica did not know which of its own entries were committed, so its base was its last checkpoint | The hard state has a commit index, saved every 1,024 entries | |
| A merge listed every customer, at about 24 B each | The request has one hash per eight customers, and the reply lists the buckets that differ | 1 B per customer |

## Wrong guesses

- That "behind" could be judged by log positions alone. A checkpoint right after the takeover dropped markers before any
  commit showed the lag, and the scripted test received 176 KB in place of 20 KB of missed values. Silence now counts too.
- That the first workload could restart the senders. With the receiver down, each restart takes the quorum away, so it could
  not pass. The figure below comes from that version.

## Results

Single runs of `large-catch-up` on 8 cores: four customers of 120 MB and 3,000 writes/s, with heaps too small for the backlog.
Neither run had a violation. The first missed its p99 limits, while builds ran beside it.

| Absence | Heap | Missed entries | Copied | Caught up after the restart |
|---|---|---|---|---|
| 10 minutes | 512 MiB | 1,760,000 | 45.7 MB, in four deltas | 6.0 s |
| 60 s, with both senders restarted | 768 MiB | 103,000 | 5.3 MB | 5.3 s |

The simulator reveals two planted bugs: `DELTA_WITHOUT_DELETIONS` and `DELTA_AFTER_DROPPED_DELETION`.

# The shard's own time

## Problem

A `bank` operation cost 9.8 to 10.8 µs of shard time, against 9.3 in 0.3.0 and a budget of 5.5. **The budget is still missed.**
The changes below save 15% in one process, and a further 13% where `Arrays.fill` was slow. The difference from 0.3.0 was not explained.

## Method

The machine was shared (Intel, 2.3 GHz), and one build took 4.4 to 9.3 µs per operation, depending on its neighbors. So a throwaway program ran
three shards on one thread, with real stores, without sockets or syncs, and with a mix like that of `bank` on 24,000 customers. Two or three builds ran
**at the same time, pinned to the same core**. Two copies of one build then differed by 1%. Each figure is one such run, in µs of CPU time per
operation for requests, peer frames and flushes.

A dependent load beyond the L2 cache cost 100 to 150 ns, and an independent one 9 ns. So the 21 cache lines of a mean read need 0.2 µs.

## Changes

| Change | Before; after |
|---|---|
| `-XX:+OptimizeFill` | 8.06; 7.04 |
| The record cache is accessed by address, keys are hashed and compared by words, and applying decodes only the keys where it needs no more (`2da4197d`) | 6.98; 6.06 |
| A flat table of streaks in `HomeAdvisor`, less clearing per request, and copies of whole words | Requests 3.49; 3.39. The total did not change, in builds that also differed in the log's encoding. |
| All but the first, together with the hooks of the feed and of transactions (`2c8189dd` and `e927213b`) | 4.41; 3.75 |
| In a busy group, the next commit confirms a refusal in place of a heartbeat round | Not timed |
| A warm shard reads extents of one block past the extent cache | 3.74; 3.39, with 1.5 M customers of one small value |

**`Arrays.fill`** had 8.4% of a profile on an AMD host. We suspected ranges that were too large or cold. But without AVX-512 the JVM does not replace that loop by its
own routine, and `LoopUnrollLimit=0` then leaves a loop of single bytes. The row above switches the option off on the Intel host; it was not isolated on an AMD host.

**Refusals.** A failed condition commits nothing, so it waited for a heartbeat round of all groups. A survivor of an outage had 2,966 waits for a round in 522,000
writes, and heartbeats took 3% of its loop. The commit of an entry that is proposed after the request's arrival proves the same.
If the group's proposals end first, the request falls back to a round. Of 16 simulator seeds, one reached this path, 136 times. It has no planted bug.

**Streaks.** The flat table (`8cc851d3`) counted customers that share a slot one after the other, so a home could follow its traffic later than after 30 s.
It was taken out for that reason. The exact map is back, in 64 stripes of 1,000 streaks, so that no step rehashes all of it.

## What failed

| Attempt | Result |
|---|---|
| `InlineSmallCode=2500`; 4000 with `FreqInlineSize=325` | 5.90 and 5.81 against 5.91. Compilation took 63 and 108 s against 51. |
| The default trap limits; no loop safepoints or range check elimination | 6.50 and 6.42 against 6.44 |
| Ordinary object headers | 7.08 against 7.04 |
| Parallel GC, as a bound | 7.97 against 9.26, in a run of four builds that were still compiling |
| G1; Shenandoah; Parallel GC, with the index outside the heap | 7.48, 8.15 and 6.84 against 7.77 with ZGC. Only the last would pay, but its full collections would cause elections. |
| A table of counts in front of the streaks; with a cache bucket that is matched without branches (`13bf8779`, removed in `db4539bb`) | 7.90 and 7.89 against 7.97. The unchanged handling of frames moved as much. |
| `UseAVX=2`; deeper and larger inlining; inline copies of 64 bytes with later compilation | 6.96, 6.77 and 6.95 against 6.86. The second needs 70 s of compilation against 43. |
| Running a batch's gets, then its scans, then its writes | 6.83 against 6.83 |
| Prefetching every second line of a record; only its first | 7.20 against 7.08; 7.54 against 7.45 |
| Writing a tag and a varint as one word, without branches | Its share of the profile rose to 3.6%. |

We guessed that calls, and then that misses of the instruction cache, made the flat profile. Both guesses were wrong: inlining gains nothing, and
128 requests per cycle cost 3.34 µs each against 3.38 with 16. Only frames and flushes gain from that batch, 2.61 against 3.45 µs.

## Not built

| Design | Estimate from profiles |
|---|---|
| Copying a value from the cache straight into the TLS buffer | Each of the two copies is about 0.5% of a loop, and all zeroing 1.1%. |
| A separate path for simple reads | 12 to 17%, and a second copy of every admission check. A decoder without views took 77 ns against 235. |
| Applying the followers' entries on another thread | Up to 15% of the loop, but no CPU time. Leaders and followers share one index. |
| The cleaner skips customers without data in its segment, before it loads them | With 1.5 M small customers just after their loading, planning its steps took a tenth of the loop. |

## What bounds it

A survivor of an outage that was saturated, with 170,000 customers and 25 moves/s, had this profile. The machine was overloaded, so only the shares count.

| Part | % of the loop |
|---|---|
| Reads, without encryption; of that, misses of the record cache | 14; 5 |
| Sockets, TLS and framing | 16 |
| Applying, as leader and as follower | 12 |
| Evaluating and proposing writes; of that, stored results | 9; 2 |
| Decoding, validating and dispatching requests | 14 |
| Waiting for memory in the prefetch of requests | 6 |
| Receiving and sending entries, and heartbeats | 7 |
| Moves and their polls | 4 |
| Ticks | 3 |

No method has more than 2.2%. Another thread for the followers' work would free about 5% of this loop, and one for the sockets 16%, while further
shards divide all of it. So neither was built. Three nodes with 60,000 customers at 150,000 operations/s took 3.4 µs per read and 22.3 per write in one run, which is 6.6 per
operation. The same code took 7.2 and 50.9 at 45,000/s on four shared cores, where each cycle starts with cold caches.

## Real processes

Three nodes of `eu` at `d4fab951`, with 120,000 customers at 170,000 operations/s, took 4.5 µs per read, 25.9 per write and 52 per cycle, with a profiler on one node.
Nine nodes at `a09c3cb0` on a quiet AMD host, at 300,000/s with a region loss, took 4.6, 36 and 62. Neither run has a counterpart of the earlier build.

| Step, in the first run | Mean µs | Above 1 ms, per second |
|---|---|---|
| Requests | 70 | 1.6, probably documents of 256 KiB |
| Flush | 30 | 0.15 |
| Peer frame | 22 | 0 |
| Tick | 185 | 0.12 |
| Status | 1,187 | 1 |

With nine nodes at 50,000/s on `2c8189dd`, a move's steps took 168 µs on average, and 0.03 per second exceeded 1 ms. No step was shortened, and the cost of a cycle is unchanged.

# What a write still costs

## Problem

After [the write path](write-path.md) and [replication](replication-path.md) stopped allocating, a write cost 39 to 44 µs of shard time
over its three replicas, against a budget of 20. The profile was flat. We took that for cache misses in the objects of 18 groups, and for
the work around messages of one entry. **Both guesses were wrong.**

## Method

Runs on one 8-core virtual machine differed by more than any change, so two throwaway setups compared within a run.

- **In memory.** Three shards on one thread, without sockets or disks, with payments and puts on 50,000 customers. A write took 11 to 26 µs,
  depending on the core and the moment. The figure is therefore the shards' time divided by the time that the same thread took to build
  the requests. Four builds ran side by side, three times.
- **Switched.** One jurisdiction of `bank` at 60,000 operations/s, with loops that sleep instead of spinning. All nodes drew the same one of four
  variants every 370 ms, and summed the loop's CPU time per variant. The three figures are the three nodes of one run.

## Changes

| Build | In memory, three runs |
|---|---|
| Before | 8.7, 9.3, 9.4 |
| The holder check, the space quorum, the newest term and an absent proposal are cached; a follower batches around a change of placement (`6d110ac5`) | 8.4, 8.5, 8.3 |
| A frame's messages and entries are decoded once (`74a3a8f9`) | 8.6, 8.1, 8.5 |
| Staged prefetch for cached customers only, fewer clock readings, the old varint decoder (`73e4382e`) | 7.5, 7.8, 7.6 |

That is 16% in all. The last build also has unrelated commits. Decoding once shows only in the profile, where receiving frames fell from 29% to 26%.

| Variant | Switched: the whole loop's CPU time | Kept |
|---|---|---|
| Appends to the far follower wait in their frame for half of its slack (`24fd24e0`, `73e4382e`) | -1.3%, -2.2%, -3.7% | Yes. It gains nothing during an outage. |
| Beyond that, all appends wait for the next millisecond | -0.3%, +0.2%, +1.1% | No |
| The far follower gets one append per group and delay, instead of one per cycle | +0.2%, +1.4%, +1.7% | No |
| Followers apply batches of 256 entries instead of 32 | +1.1%, +1.6%, +1.7% | No |
| Followers apply batches of 6 | -0.3%, -0.3%, +0.3% | No |
| No lookup of the customer when an entry arrives (unsafe: a bound) | +1.2%, +0.5%, +1.2% | No |

## What failed

| Attempt | Result |
|---|---|
| One partition per shard, so 3 groups instead of 18 | 61.8 against 62.1 µs per write, in one profiled run each at 90,000/s. |
| Varints decoded from one word, without branches (`6d110ac5`, removed in `c952101e`) | A header took 32 ns against 23. The next field's offset waits for the arithmetic, whereas a predicted branch does not. |
| A decoder with its position in local variables | 21 ns against 23. |
| The JVM's default inlining limits; Parallel GC | 18.1-21.7 and 17.6-22.1 µs in memory, against 15.9-21.3. |
| The first commit of the far follower's batches | A merge had dropped the line that sets the delay. All tests passed; only `peer_frames_delayed` was 0 in the simulator. |

## What bounds it

The same code takes 11 to 26 µs with warm caches and nothing else on its thread, and each part's share is about the same in a node.
So the cost is mostly instructions, spread over evaluating, receiving, applying and sending, and a node slows all of them alike. Batching
more does not help. A further large gain needs the followers' work on another thread, which was not built.

On `kv`, with one shard per node on 6 cores, one run at `6d110ac5` gave 123,000 operations per server CPU second against RheaKV's 59,000.
Of one node's CPU time, the store's thread took 17%, spinning 14% and the log's thread 7%. Five times RheaKV would leave 3.4 µs per
operation, and those three alone take 3.1.

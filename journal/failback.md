# The return of a region

## Problem

After a restart under load, a region led again after 60 to 78 s. In the first 20 s, the write p99 of all jurisdictions rose.
A node with 2 M customers led again after 19.8 s.

Unless a row says otherwise, a figure is one run on an 8-core virtual machine. "By node" means that the three nodes of one run
had different settings.

## Why other jurisdictions were slow

We suspected the shared disk, and the host's page faults. Neither freeing nor touching gigabytes delayed a sync of another
process. In the traces of nine nodes, the time that loops and log threads waited for a core followed the compilers' running
time, at about a third of it. So a node now has three compiler threads, and they and the warm-up run at nice 10.

## Heap

The heap was touched in small pages and then converted, so the host supplied each byte twice. ZGC's heap is a memory file.
`HeapFile` writes one byte per 2 MiB into that file and collapses it before ZGC commits the range.

| Preparing 2 GiB | Seconds |
|---|---|
| Touch, then collapse | 6.2 to 7.3 |
| Collapse a sparse range | 3.05 |

The rest is the host's: a fresh huge page costs 1.5 to 3 s per GiB, and one that the guest has just freed 0.045 s.
The JVM starts with 32 MiB and touches nothing in advance.

## Restart with 2 M customers

`bench --workload restart`, nine nodes with `-Xmx4g -XX:ActiveProcessorCount=4`; three restarts after SIGKILL.

| Build | Leads again after, s |
|---|---|
| With `HeapFile` | 12.0, 10.1, 8.2 |
| Also: classes linked in the background, placements decoded by hand, the failback's delay counted from the first contact | 8.3, 8.0, 7.9 |

Without load, the logs of three restarts showed: files opened from 2.0-2.2 s, listening at 4.1-4.8 s, leading at 5.4-6.1 s.

**JDK 25's AOT cache is not used.** It took 62 MB, and needs a training run for each build and JDK. Two restarts each, without load:

| Seconds | With | Without |
|---|---|---|
| Opens its files | 1.2, 1.6 | 2.3, 2.1 |
| Leads | 5.3, 5.6 | 6.3, 5.5 |
| Compilation until the warm-up ends | 11.1, 12.7 | 13.2, 12.2 |

## Warm-up and ramp

The warm-up spent most of its 35 s waiting for timers. With a virtual clock it takes 11 s beside eight loaded nodes, and 7 s on
an idle machine. The ramp took 30 s only to outlast the compiler, so it now waits for the compiler and then takes about 7 s, or 14 s under heavy load.

With a ramp of 4 s at 500,000 operations/s, the node twice returned a group whose cache misses had saturated it, and each
transfer cost a window of 165 to 240 ms. A group now stays for at least 1.5 s.

## Deoptimization at a takeover

Compiled code omits branches that were never taken, and a takeover takes many for the first time.

| Change, by node | Deoptimizations | µs per read | Decision |
|---|---|---|---|
| Default trap limits | | 7.8 | |
| `PerMethodTrapLimit=1`, `PerBytecodeTrapLimit=1` | About half | 7.6 | Kept |
| Both 0 | | 8.9 | Not used |
| One round of the warm-up at the first heavy load, against none; another run | 11 against 37 in the takeover's first second; 6 against 19 at the return | 5.4 against 5.6 | Kept |

## Cold record cache

Read-ahead on the loop had lost (`record-cache.md`). Another thread now reads the runs, for about 45 µs per customer, and the
loop only inserts the result, for about 9 µs. The loop's time in cache misses fell from 12% to 4.2% in the outage, and from 5% to
2.6% before it.

At 500,000 operations/s the insertions still took 25 to 33% of a survivor's loop in the second of its backlog. They now run in
its spare time, with a minimum share of 3%.

At 450,000 operations/s and one group per second, the returning node still had 5 s with a read p99 of 133 ms. We did not profile that; by
calculation, the misses of consecutive groups took half of its loop. A follower does not know which keys are read, so the first
group returns cold. Its reads give the sample, from which the node caches the other groups before it takes them.

## Sharing the groups

The nearer survivor wins every election. It handed over one group per 400 ms, once its measured utilization had risen, so it met
the whole backlog alone. It now predicts its utilization from the number of groups, and hands half of them over at once.

| From the election until the other survivor leads | ms | Run |
|---|---|---|
| After claims have shown that it is ready | 352 | Nine nodes, 450,000 operations/s |
| Without waiting for a claim | 142; 115 | Three nodes, 90,000; 70,000 operations/s |

The second row still includes two round trips in which the new leader probed for the end of the other's log. Its first append now
starts at the index that all followers had.

The support time stays at 400 ms. An outage of 400 ms would need about 250, and a pause of 300 ms would then cause an election.

## Results

`bank` on nine nodes and 18 server cores, 500,000 customers, 150 s. Each row is one run, and each was void.

| Build | Operations/s | Steal, cores | Write outage, ms | Leads again after, s | Read p99 of `eu-1` in the failback's worst 5 s, ms |
|---|---|---|---|---|---|
| Ramp of 6 s; handover after claims | 450,000 | 0.66 | 1,303 | 25 | 133 |
| Ramp of 14 s with a filled cache; handover at once | 400,000 | 1.64 | 945 | 35 | 65 with the first group, then 13 to 16 |

The rates differ, so the table does not isolate the changes. **The outage of 700 ms is missed at these rates.** In the second run both
survivors led after about 550 ms. We assume that the rest is the backlog meeting cold caches, but did not profile it.
Three nodes at 60,000 operations/s, which is `eu`'s share of 150,000, had 593 and 591 ms. They had 576 ms in one run before this work, so the
early handover gains nothing at that load.

The final build led again after 8.8, 6.7 and 6.3 s with 2 M customers.

Four runs of `rolling-restart`, on successive builds, had slowest writes of about 330, 141, 74 and 56 ms. The second was slow before any
restart too. We did not find the cause of the first stall, which came about 10 s after the restart.

## A failback that never came

Seeds 5027, 5513 and 7414 of `2c937c46` left a group outside its home. We suspected the new ramp. In 5027, a follower's room for
unapplied entries was 149 B, so it accepted two entries of each window and never caught up. That room is now at least one window,
and all three seeds pass on that commit with this change. Production settings never had less.

## A node without peers

The HTTP gateway's client retried until its deadline. It now asks the shard whether a peer is healthy. With both peers paused,
requests in progress ended after 0.55 to 0.70 s, and later ones got 503 in 25 ms, including the TLS handshake.

## The rules as built

These are the rules of 0.5.0. [One controller](leader-placement.md) has replaced them.

A shard whose unsaved changes have made it refuse writes for 2 s in total hands its groups over, if both other voters are healthy and
have stayed below two checkpoint sizes for 30 s. Under general overload they have not. It takes its groups back 10 s after its own
unsaved changes have fallen below that size.

The survivor with the newer logs, usually the nearer one, wins the elections. It hands half of those groups to the other survivor if its
thread was 40% busy before the takeover, or is later 60% busy and more than the other's. In the first case it does so before it serves them.

A client sends the requests that waited for the takeover oldest first, across all groups. While its reads queue at a node for 15 ms or more,
it sends them at most twice as fast as they started, so an old request that needs another attempt does not wait behind all others.

A leader hands over to the home replica once that has been reachable for 1 s, and has caught up and applied all three logs of the
partition. A new process also waits for the following, by the leaders' load:

| Requests/s per shard | The shard takes its groups |
|---|---|
| Below 500 | At once, when all its partitions have caught up |
| From 500 | One at a time over about 7 s, when all its partitions have caught up |
| From 5,000 | One every 2 s, after its [warm-up](../docs/architecture.md#the-loop-the-heap-and-the-warm-up) and while its compilers are nearly idle |

From 5,000 requests/s, the first group's reads show which keys are used. The shard [caches](../docs/storage.md#record-cache) those for all its region's
customers, until the cache is three quarters full, and each further group waits up to 5 s for that.

The shard pauses, for up to 60 s in total, while its thread is busy for 70% of the time and more than the leader's. If its 10 ms ticks
still come 10 ms late 1.5 s after a step, it hands groups back.

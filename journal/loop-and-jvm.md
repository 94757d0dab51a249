# The shard's loop, the heap and the warm-up

The budget was 60 µs of shard time per cycle. **It is missed:** nine nodes at 300,000 operations/s took 124 µs at 2,600 cycles/s,
and 144 µs at 2,000. That figure is all time outside requests and replication, so it includes encryption, socket copies and timers.
In a profile, 46% of it was in system calls and 12% in BoringSSL. On loopback the sender also runs the receiver's TCP input.

Unless a row says otherwise, a figure is one run on an 8-core virtual machine: `eu` alone with three nodes on six cores, 50,000
customers, 60,000 operations/s, and no moves. Separate runs differed by more than most gains. So where possible the three nodes
of one run had different settings ("by node"). Nodes with equal loops differed by up to 3%.

## Measuring

A shard reads its thread's CPU clock around each phase of one cycle in seven. The elapsed time of each write divides the request
phase between reads and writes. Elapsed time alone would have counted preemption as work.

## Loop and transport

| Change | Result | Decision |
|---|---|---|
| Two shards per node in place of one; separate runs | Loops 2.45 cores against 1.71, device writes 13,800/s against 4,800, and loops waiting 1.0 cores against 0.2. The run with one shard had more steal, and longer commits. | One shard per two cores |
| Cycles of 500 µs in place of 300; by node | Loop 0.52 cores against 0.56. Read p50 rose by 0.1 ms. | 300 to 500 µs, by the number of ready sockets |
| A core per loop, with all other threads elsewhere; switched every 8 s | Loops 1.56, 1.57, 1.70 and 1.66 cores, against 1.66 to 1.89. Waiting was 0.02 cores without it, and the tails did not differ. | Not built: two clusters on one machine would choose the same cores |
| Background threads at nice 10; the same run | Commit threads waited 0.03 and 0.09 cores, against 0.05 and 0.09. | Not built |
| Spinning through pauses of up to 200 µs; through all pauses; by node, at 80,000/s | Loop 0.64; 0.90 cores against 0.59. Write p50 5.5; 4.8 ms against 5.5. No p99 improved. | Not used |
| Netty's pooled allocator; by node | Loop 0.57 cores against 0.56 | Not used |
| Encrypting at the flush, below `SslHandler` | Not timed alone. The handler's wrapping outside the engine had been 5% of the cycle's cost. | Kept |
| Sending due delayed frames before and after the pause; a time slice of 1 ms | Not timed alone | Kept |
| A status lists moves only on request | Not timed alone. In an outage, each status had described up to 1,000 moves on the loop. | Kept |

**The limit of 5 server cores at 30,000 operations/s was missed:** nine nodes with 60,000 customers used 5.8, in one run beside builds. Cycles took 1.9 cores, at 2,200
per shard and second, and the device had 23,000 writes/s. A longer cycle at that load would also delay a few callers who wait for each answer.

Emulating delay at the receiver would need the sender's clock, and emulated delays also run between machines.

## Spinning, measured again

The table above rejected spinning on three nodes that shared six cores. That was wrong for nodes that have their two cores.

A C program followed 1,000 pointers, each on its own page. A load took 6 ns back to back, 9 to 11 ns after spinning for 200 µs,
and 31 to 43 ns after any sleep, even one of 20 µs, which really lasted 110. Pinning the thread changed nothing.

Nine nodes on 18 cores then ran `bank-steady` at 300,000/s, and all switched their setting every 3 s. Each figure is the median
of five windows of one run, with about one core of steal.

| Loop | Read p50 / p99 | Write p50 / p99 | Loop cores |
|---|---|---|---|
| Sleeps, cycles of 500 µs | 1.34 / 4.2 | 5.02 / 11.1 | 6.3 |
| The same, and flushes replication before it runs requests | 1.39 / 3.9 | 4.80 / 10.4 | 6.6 |
| Sleeps, 250 µs | 1.14 / 4.0 | 4.58 / 11.3 | 6.7 |
| Spins, 500 µs | 1.09 / 4.3 | 3.95 / 11.1 | 8.9 |
| **Spins, 250 µs** | 0.89 / 3.3 | 3.10 / 9.0 | 8.7 |
| Spins, 250 µs, commits every 500 µs | 0.88 / 3.2 | 2.98 / 9.0 | 8.8 |

Part of the gain belongs to the emulated network: a spinning loop sends a delayed frame when it is due, and a sleeping one up
to a cycle late. A real network would gain less. The price is 2.4 cores at this load. So a loop spins only from 20,000 requests
and applied entries per second, with two cores per shard, and while it waits for a core for less than 12% of the time.

Two shards per node lost again, and not only on the disk. With 18 loops and 18 commit threads on 18 cores, at 300,000/s, the loops
waited 3.6 cores' worth for a core and the commit threads 2.5. The best window had a p99 of 5.1 / 13.9. That run had 2.7 cores of steal.

With spinning loops at 350,000/s, windows alternated between no restriction, a core per loop with all other threads on the other
nine, and `SCHED_IDLE` for compilers, collectors and the store. The median p99 were 2.1 / 5.3, 2.3 / 6.0 and 2.0 / 5.8. Neither is
built. An idle second cluster shared those cores by mistake.

### What a cycle costs

A trace of every phase of one loop showed that the cost of requests is linear: 5.3 to 5.6 µs each, in batches of 24 or of 320. We had
assumed that larger batches would rescue a saturated loop. A ready socket cost 33 µs, and a tick 250 µs. For 0.1 to 1 s at a time, all
phases of one loop take 1.5 to 3 times as long, probably when its core's other hardware thread is busy. A loop needs that much headroom.

Three small changes were not timed alone: prefetching cache lines and index entries in loops without calls, encrypting from a
direct buffer, and checking delayed frames without reading them.

## Collector and heap

After each phase of ZGC, every compiled method takes a slow entry once. That was 3% of a loop's samples, and a quarter of a rarely
running thread's. The probable cause is a `cpuid` instruction there, which takes 6 µs on these virtual machines. So the number of
collections matters, and proactive ones are off.

| Collector, by node | Loop cores | Remark |
|---|---|---|
| ZGC on small pages; Shenandoah without generations; Serial with 32 MiB of young space | 0.71; 0.62; 0.59 | An overloaded 32-core host, 8 KB allocated per operation, and a profiler on the first node. Serial paused for 5 to 8 ms every 60 ms. |
| ZGC on huge pages; Shenandoah | 0.55; 0.57 | 850 B per operation |

ZGC's heap is shared memory, which gets no huge pages while `shmem_enabled` is `never`. `MADV_COLLAPSE` converts it all the same:
a dependent load in 512 MiB fell from 600 to 320 ns. A conversion took 7.7 ms per page at the median, because the hypervisor
had to supply the new page. Touching and freeing a huge page just before reduced that to 1.6 ms; the 90th percentile stayed at 8 ms.

A fixed, pre-touched heap would cost every local cluster 35% of the machine's memory, and every restart seconds per GiB. So the heap starts
small, and a thread grows it by allocating one large array. The first version grew in steps of 20%, and nine such threads still
used a core 35 s into a measurement. Steps are now 44%.

A node in a cgroup of 1 GiB, started without JVM options, served its third of 20,000 operations/s on 120,000 customers. It used 430 MB of heap and
341 MB of other memory.

## Warm-up

A restarted node's compiler was busy for 35 s. When the node took its groups meanwhile, at 300,000 operations/s on a host with much steal, requests waited
10 s. `takeover.md` had rejected a warm-up as a duplicate of the simulator, but it needs only a disk and a network in memory.

With it, nine nodes at 300,000/s: the warm-up took 35 s, and `eu-1` had a read p99 of 7 to 15 ms in the windows of its failback. The run before it
had 175 ms in the window of the first group. Other changes lie between those two runs. The price is that the region leads again after 78 s instead of 48.

Two versions did nothing useful, and their tests passed. The first started only after a replay had applied entries, but replay applies none.
In the second, one idle sample started the ramp's clock, so all groups returned at once when the warm-up ended.

In three runs, `eu-1`'s read p99 doubled 30 s after it had taken its first group. We suspected the cold cache and the heap's growth, but the loop neither
blocked nor had long steps then. The applications stay in the next region until the node is ready, so after 30 s the homes began to follow them.
A simulator test reproduced the re-homes. Homes now stay while a shard takes its groups back. In one run each, the late windows fell from about 15 ms to
about 11, with 6 to 9 ms in the other regions. In that last run the node still lacked groups 105 s after its restart, with its loop 66% busy. So the ramp now pauses
from 80% instead of 50%; that change was not timed.

Lower inlining and unrolling limits, by node: the loop took 0.57 cores against 0.55, and the compiler 0.03 against 0.08.
At 100,000/s they took 0.64 against 0.63, and 0.04 against 0.08.

`failback.md` replaces this heap sizing and the warm-up's timing, and measures JDK 25's AOT cache. That cache stores profiles but no compiled code, so it would not reduce the compiler's work. It also needs a
training run for each build and JDK; one such run recorded 75 MB per node.

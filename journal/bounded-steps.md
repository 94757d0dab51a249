# Bounded steps of the loop

## Problem

With 3 to 4 M customers per shard, adding a node to release 0.3.0 stopped a loop for up to 606 ms and caused 28 elections. Finding
each stop took a sampling probe and millions of customers. No test could find the next one: a seed has at most six customers, and
simulated time stands still during a step.

## Timing steps

Wall time alone cannot tell a long step from a preempted one. Reading the thread's CPU clock takes 650 ns, and `System.nanoTime` 30 ns
(a loop of calls on a shared machine).

| Option | Cost, by calculation | Result |
|---|---|---|
| Read the CPU clock at every step | 6.5 µs for a cycle of ten steps | Rejected: a cycle's whole fixed cost is about 60 µs. |
| Time one cycle in seven, as the cost metrics do | A seventh of that | Rejected: it misses most of the rare steps that matter. |
| Read it at the first step boundary after each 500 µs | At most 0.13% | Built. Every long step gets a reading, which is at most 0.5 ms too high. |

CPU time between steps counts as the step `sockets`. That showed a cause which the simulator cannot: outbound TLS handshakes ran on
the shard's loop, for 45 to 60 ms of CPU time in a new process. They now have their own thread, and the channel moves to the shard before the hello.

## Counting work in the simulator

| Option | Result |
|---|---|
| Counters in the index and the log | Not built. They find only the loops that somebody has thought of. |
| Counting calls in `ObservedStore` | Not built. `hasData` was one call that returned nothing. |
| Allocated bytes per step | Not built. They depend on the compiler and on class loading. |
| Instrumented bytecode, with a sum per step | Not built. A cheap loop over all customers hides below a legal batch of expensive entries. |
| Instrumented bytecode, with a count per site | Built. The product has no counters, and a failure has the loop's stack. |

The first limit was 2,500 elements with 10,000 customers. Inner loops of legal batches reached 3,080, so it became 4,000 with
12,000. Counting every array that a collection library returns was wrong too: `LongArrays.grow` usually returns its argument.

| Step | Found by | Change |
|---|---|---|
| Removing a partition, and starting its purge | The test; known | The new customer index works in steps. |
| `hasData` passed every removed entry | The test: 20,004 elements; known | It reads a count. |
| `Purger` matched all owners of the log 30 s after a start | The test: 10,002; known | 64 per step |
| Each mark and compaction scanned a backlog for the ends of terms | The test: 19,120 | Binary search |
| A status described up to 1,000 moves, and visited every moving, damaged and quarantined customer | The test: 5,190; reading | `StatusScanner` |
| A purge notified all its waiters, and one tick signed all their statements | The test: 72,924 comparisons; reading | 64 per step |
| One tick woke the timers of all unfinished moves | The test: 32,156 comparisons | 64 per slice |
| A takeover copied the set of all unfinished moves | Reading | A cursor per partition |
| A backlog's hash buckets were doubled or relinked in one piece | Reading | At most 32,768 buckets, and 1,024 relinked entries |
| One tick advanced the reconciliations of all groups | Reading | One group per step |

## Back to 2,500

| Step | Elements | Change |
|---|---|---|
| The search for gaps visited every held customer | 5,089 | 256 per call, from a cursor |
| `BlockPool` listed all blocks of a new page, and freed the page with its only block | 12,353 | It allocates the unused blocks of the last page by a counter. |
| A leader applied all of its own entries that one acknowledgement committed | 3,072 | At most the length from which entries are a backlog. This was probably the unidentified step of a recovery. |
| One tick signed 64 statements, and expired any number | 2,744 | 48 and 96 |
| Peer frames kept their real size in the test | 6,432 | They follow the chunk size, from 16 to 63 KiB. The default is unchanged. |

The limit is 2,500 again, with 7,500 customers. A header counts as eight elements, so a step may read about 300.

Dials to a silent node accumulated, one per second and link for 10 s. A link now keeps three, and cancels the others when one succeeds.
A healing border has not been measured with this change.

## What remains

With 4 M customers and the new index, but only the timer of these changes, `scale-add-drain` had no election and a longest step of
20 to 50 ms of CPU time, in one run. The other changes have not been measured on real processes.

The test counts elements, not time. These steps are limited by a size that is too large for that:

- A page of `region recover` has 4,096 customers, on both sides. Smaller pages would multiply its round trips abroad.
- A slice of requests runs for 2 to 4 ms.
- The table of `Eraser` rehashes up to 20,000 entries.
- `DetachedChanges` visits all held changes, of up to 64 MiB, and a mark copies all unapplied entries.
- The log's `OwnerIndex` takes 8 bytes of heap per entry on disk. Only the maintenance thread scans it.

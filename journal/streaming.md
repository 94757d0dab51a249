# One streaming protocol

## Problem

Moves and catch-up each had a window, fragments and timeouts of their own. Catch-up waited a round trip for each 512 KiB, and
rebuilt a node at 53 to 65 MB/s. A move's destination committed one chunk at a time, for 20 MB/s, and a new leader at the source
started again. Each chunk held the loop for a millisecond or more.

## Design

Only the chosen options were built. The others were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| What is shared | One sender that owns its link. The border could then no longer tell a move from a catch-up. | A sender that only numbers, retains and paces chunks. Its owner wraps and sends them. |
| The destination's position | In the placement, as before. A pending change of placement blocks the customer, so chunks cannot overlap. A new header field costs index memory for every customer. | In a header field that a staged customer does not use. |
| Fragments at the destination | In the leader's memory, with a second acknowledgement for what is durable. | Staged records, as before. A value above 560 KiB is logged twice. |
| The resume position | In the destination's reply, which must hold no key. As a count of records, which deletions shift. | A record in the source's log, twice a second. |
| Changes since the start | A set of keys in each follower's memory, which a restarted node lacks just when it takes its group back. | The store's delta by version. |
| Back pressure | A receive window in the acknowledgement, which needs probes while it is closed. | A late acknowledgement. The window follows delay anyway. |

## Rebuild

`rebuild` copies 2.2 GB in 200,000 customers. Each row is one run, and other changes landed between the rows. "8 cores" means all
nine nodes and the generator on one virtual machine, where the receiver's loop waited for a core up to a quarter of the time.

| Change | Machine | MB/s while copying |
|---|---|---|
| The protocol, with an object per record at the sender | 8 cores | 100 |
| Records as bytes, pages filled in place, frames of 64 KiB | 8 cores | 180 |
| Both peers send, and checkpoints have become continuous | 8 cores | 31, with a stall of 40 s |
| Old unsaved changes count as a checkpoint's debt | 8 cores | 150 |
| The same | 32 cores | 260, and 283 after the first partition. The last checkpoint took 4 s more. |
| Four cores for the receiver, and 1,000 operations/s | 8 cores | 200 |
| Also records sorted on another thread | 8 cores | 160: under 200 while the heap grew and the compiler ran, then 275 to 297 |

The last change halved the loop's import time, from 1.7 to 0.8 ms per MB, but its run was slower as a whole. It has no run on 32 cores, and neither
has the last checkpoint without pauses. **300 MB/s is not shown.**

- **The stall.** A checkpoint followed the pace of new changes. The copy had stopped at the limit on unsaved changes, so there were
  none, and the checkpoint ran at its minimum of 4 MiB/s. That limit also refused the node's writes, for 13 s. Copies now pause earlier.
- **Wrong guess: two senders would double the rate.** The sender was the busiest loop, but the receiver was just behind it. The change stays, because
  it halves each survivor's share.
- The receiver is a new process. On 8 cores its heap's first touches and its compiler took 1.5 cores for ten seconds.

## A large move

`large-move` copies 1.1 GB. Each row is one run of two moves.

| Change | Machine | Seconds to the cutover | Longest write |
|---|---|---|---|
| The protocol | 8 cores, 5,000 operations/s | 61, 27 | 77 ms |
| The lowest latency of 100 ms sets the window; cursors skip large values | 8 cores, 1,000 operations/s | 31, 25 | 301 ms |
| The window follows the heap, and not the checkpoint size, which had allowed 8 MiB | The same | 20, 19 | 260 ms |
| No merges of staged runs | 8 cores, 500 operations/s | 18, 23 | 39 ms |
| Uncommitted chunks limited by bytes. A count had drained the pipeline before each large value. | The same | 22, 24 | 270 ms |

**100 MB/s is not shown.** Before the last change up to three cores were idle, and after it almost none. In that run the source's three loops were each
over half busy, for a reason that we did not profile. There is no run on a larger machine.

In the first run the scrubber hashed the staged copy, with a third of the destination's loop, and the cluster had 28 elections. The later
runs had none. A value of 4 MiB is still read, and later joined, in one step.

In `large-move-failover` the copy resumed twice: after the kill of the source's leader, and after its failback. It sent about 16,900 chunks,
against 16,700 without a fault. Each resumption first sent nothing for 11 s, on a machine that was also compiling. We suspect that the scan for
the delta loads one extent at a time, and did not check that.

## Small moves

At 55 moves/s, moves and re-homes took 3.4% of a loop, and 3.8% during an outage. Signatures were already off the loop, and no method had
more than a tenth of that: the code runs too rarely to stay in the CPU's caches. Steps now run after a cycle's responses. A move that waits
for a lost holder polls every 1 to 6 s in place of every second, which also spreads their completion. No change has a measurement of its own.

| `bank-moves` at 175,000 operations/s, 500,000 customers, 32 cores | Steal, cores | Read / write p99 over the floor | `done` p99 |
|---|---|---|---|
| With a profiler | 0.5 | 4.3 / 13.1 ms; 1.9 / 7.1 in the last window, without steal | 8.1 s |

At these 550 moves/s a profiled loop was idle for 39% of the time. The probable cause of the late `done` is the log's eraser, which reads, writes
and reads back each scattered block in turn. It now uses up to four threads when a purge has many customers, and the audit log syncs less often.
With one jurisdiction on 8 cores and its own disk, that changed nothing: `done` p99 was 3.2 s before and 3.4 s after.
Leaving the audit log's results unsynced was a mistake, since `region recover` needs them. Only the 25 ms between syncs remain.

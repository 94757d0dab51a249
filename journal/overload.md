# Overload, hot customers and the loop's scheduler

## Problem

Catch-up, moves and scrubbing each paced themselves, so nothing bounded their sum. A shard with a backlog stopped reading its
sockets, and then ran requests that their callers had given up. One customer could fill a loop.

Unless a row says otherwise, figures are single runs of one jurisdiction: three nodes and the generator on one machine with
eight cores, and 20,000 customers. Latencies are ms over the floor.

## The scheduler

Background steps run after a cycle's responses have been sent. Shares are of time, not of bytes, because the cost of a byte
differs between kinds of work. A step is charged at least 5 µs, which also ends a slice in the simulator, whose clock stands
still during a call. It was not measured alone.

## Where the excess waits

| Option | Verdict |
|---|---|
| The shard refuses it | Not built as the main mechanism. Each refusal still costs decryption, decoding and a response, and applications retry. |
| The client drops a share at random | Not built. It would fail requests of a burst or a takeover that can be served in time. |
| The shard announces the highest call id that it accepts | Built. Call ids were consecutive already, so the client only compares two numbers. It counts requests that have not started, so slow commits do not close the window. |

A relative timeout would miss the time in socket buffers and in a paused process, which is where requests had waited. So a
frame has the client's clock, and the shard takes the fastest recent frame as the offset.

Thousands of operations per second, in each of the 20 s of `overload.json`:

| Setup | Offered before; during | Lowest, mean, highest | Normal after |
|---|---|---|---|
| Three nodes on two cores, a closed loop of 8,192 for 45 s: the capacity | | 96, 171, 235 | |
| Before any change (`988e7ea`) (a) | 100; 600 | 161, 211, 254 | Not within 15 s |
| With the window (a) | 100; 600 | 109, 189, 226 | Not within 14 s |
| With the window; three runs | 90; 540 | 143, 192, 276; 127, 193, 240; 135, 177, 230 | 3 to 5 s |
| At `7e1e5a88`; two runs (b) | 85; 510 | 134, 164, 190; 66, 132, 208 | 10 s; not within 15 s |
| Nine nodes on six cores of a larger machine, with 2 to 3.6 cores of steal | 260; 1,560 | 308, 434, 537 | 5 s |
| The generator keeps 1.3 M requests waiting | 85; 510 | 0, 109, 213 | Not within 15 s |
| The same, with cheaper local refusals and a backoff of 0.5 to 4 s in the generator | 85; 510 | 112, 190, 285 | 12 s |

(a) The nodes ran at nice -8. `TimeSlices` makes the threads that a loop starts return to nice 0, so the store got a sixth
of the loop's CPU time. In the second run, writes then stalled for seconds.

(b) The compilers took 0.2 to 0.5 of the two cores. In the second run the nodes were saturated before the overload. The cause
was not isolated, and the capacity was not measured again.

**The window does not raise the goodput that `bench` sees.** The generator drops requests once 2.5 s of its base rate are
waiting, which by itself prevents the collapse. The seconds vary as much in the closed loop, with the compilers (up to 0.4
cores) and the checkpoints. The recovery is the time that the spare capacity needs for the generator's waiting requests,
which it retries for 10 s. In the last two rows the generator was saturated, and many answers came after its 10 s.

**Wrong guesses:**

- The client sent the newest request first from an age of 1.5 s. A takeover at 500,000 operations/s reached that age, and
  customers of the surviving regions waited 2.3 s. The rule now starts at two thirds of the timeout.
- A queued call kept its position. After 1.9 s its confirmation of residence had expired, and it went to the end of the queue.

`bursts.json` on three cores served every request, with a longest wait of 0.4 s.

## Hot customers

A queue per customer would cost every request a lookup. One request in 59, and each large one, is charged to one of 64
majority counters, and a normal request tests one bit.

| 40,000 operations/s, beside 80,000 payments/s for one customer from a second generator | Others' p99, read / write | Hot payments/s |
|---|---|---|
| The evaluation is charged; two runs, nodes on five cores | 4.5 / 13.8; 5.2 / 14.5 | 34,000 to 54,000 |
| A write is charged thrice, for its replication; nodes on six cores | 4.9 / 7.7 | 34,000 to 59,000 |
| The same at `7e1e5a88`; two runs, nodes on five cores | 9.2 / 26.5; 6.6 / 17.8 | 31,000 to 53,000 |

The factor did not lower the hot customer's rate, so it has no clear gain. **No run passed the limits in every region.** In the first 10 s, without the hot load, the p99
was about 2 / 5. Before these changes, one run with scans among the hot requests saturated the only generator, so it is no
baseline.

A watchdog that sampled the stack in cycles above 2 ms showed what remains: sorting the customer's changes into its memtable,
and preemptions of the loop when it wakes another thread.

`large-scans.json` passed: 2.7 / 7.5 beside 100 pages of 512 KiB per second. An earlier run, with one core for the generator
and 0.6 of steal, had 8.2 / 13.0.

## HTTP users

The size of a result is not known before the read.

| Option | Verdict |
|---|---|
| Reserve 4 MiB for every read | Not built. The smallest budget would allow 16 requests at a time. |
| Predict the size from the user's last responses | Not built. A user's documents would slow its payments, and a change of pattern passes uncharged. |
| Run with a read limit, and repeat with a reservation | Built. The store compares the block's length before it reads. A large read costs one more round trip. |

| Another user, 15 s each; p50 / p99 in ms, with the floor | Small put | Get of 4 MiB | Put of 4 MiB |
|---|---|---|---|
| Alone | 7.6 / 31 | 16 / 132 | 40 / 60 |
| Beside 250 connections that request 4 MiB, read nothing and reconnect every 2 s | 7.5 / 35 | 17 / 58 | 42 / 98 |
| Beside two users with 100 slow readers each | 7.2 / 34 | 16 / 54 | 41 / 68 |

Every response was 200, and no leadership changed.

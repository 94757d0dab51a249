# Fewer, larger transfers between clients and shards

## Problem

With 198 clients at 300,000 operations/s, cycles took 48% of a shard's loop, and the generator needed 28 µs per operation.
A client then has about one request per socket and millisecond, so most frames carry one.

## Method

Three prototypes were switched every 3 s within **one run**, for four windows each. It had `bank` traffic in `eu` alone: 30,000 customers,
50,000 operations/s, 22 clients per region and two shards per node. Nodes and generator shared 10 cores with a test suite, so latencies
were not compared. Nine clients were not measured.

| µs of thread time per operation | Shards | Generator and client |
|---|---|---|
| A connection per shard | 48.1; 48.7; 46.0; 47.5 | 28.4; 28.9; 27.3; 28.8 |
| Other regions through the own region's node, by the existing relay | 51.4; 46.2; 44.4; 53.4 | 26.5; 24.3; 24.2; 27.6 |
| A connection per node, with one batch per cycle to the other shard's task queue | 48.9; 45.0; 40.6; 50.7 | 27.9; 24.7; 24.0; 27.8 |
| Frames 1 ms apart while an attempt is in flight | 47.3; 47.2; 40.0; 48.5 | 29.6; 28.2; 23.7; 28.0 |
| The same with 2 ms | 50.2; 46.0; 41.7; 45.2 | 28.6; 27.3; 25.8; 24.6 |
| A connection per node, and 1 ms | 49.1; 47.8; 45.1; 46.5 | 25.3; 26.2; 26.7; 26.6 |

No prototype saved the shards more than the noise, and the client saved at most a tenth. They are in `bbc83377`, and `df7e2174` takes them out.
That comparison was weak: each client had 760 operations/s, and the target of 400,000/s gives it 2,000, where more requests share a frame.

## The frame interval

The second comparison had 22 clients per region at 2,000 operations/s each: 130,000/s in `eu` alone, with one shard per node, on a shared 32-core machine.
The interval changed every 500 ms within one run of 30 s, which also ran a profiler. Loops did not spin.

| Interval | Frames per second: requests; responses | Shards, µs per operation | Generator and client |
|---|---|---|---|
| None | 80,000; 62,000 | 20.0 | 28.7 |
| 1 ms | 51,000; 54,000 | 19.0 | 26.5 |
| 2 ms | 34,000; 43,000 | 18.0 | 24.6 |

With 7 clients per region at the same rate each, on four cores, 2 ms saved both ends 7%.

We expected a quarter. But a loaded shard's cycle already lasts 800 µs, so it read and answered two frames at a time, and a frame costs it only 4 µs.
Committed writes and the clients of other regions still cause frames of their own.

## Decision

Connections stay per shard. The shard chooses the interval (`c1d4382d`), because a client cannot know whether CPU time or latency is short. It asks for none below 50%
utilization or 10,000 frames per second, so nine clients never wait. With 66 clients at 66,000 operations/s and one region paused, the survivors asked for 0.5 to 1.5 ms.
Whether 400,000 operations/s pass with 198 clients was not measured.

| Not built | Why |
|---|---|
| Holding a write's response for the next frame | It saves a fifth of the response frames, and adds to the write tail, which fails first. |
| Decrypting without `SslHandler` | By the profile it saves 2.5% of a loop, and it must repeat the handling of alerts and key updates. |

## The rules as built

A client I/O thread with 32 or more calls outstanding sends its batches 250 µs apart. With fewer, it sends each at once.
A shard that is at least half busy, and receives more than 10,000 client frames per second, asks its clients for a **frame interval**
of 0.5 to 2 ms. A connection with an unanswered request then sends its next frame after that interval, or when 16 calls wait.
Calls from the I/O thread itself go out at the end of its current cycle. A request is encoded once, on the caller's thread, and
results are decoded in place. An I/O thread reuses its finished calls. While a lost leader is being replaced, one call per group looks for the next one, and the others wait.

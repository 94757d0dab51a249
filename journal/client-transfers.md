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

## Decision

Connections stay per shard. No prototype saved the shards more than the noise, and the client saved at most a tenth.

**The comparison is weak.** Each client had 760 operations/s, and the target of 400,000/s gives it 2,000, where more requests
could share a frame. By calculation, a connection per node then saves a fifth of the frames, and about half together with 1 ms between frames.
The targets of 400,000 operations/s with 198 clients, and of 8 µs per operation, remain open.

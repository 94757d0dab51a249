# An I/O thread and one connection per node

## Problem

At full size the servers handled 1.1 packets per operation and spent 43 µs in their processes. The tunnel of those machines took another
17% of their cores. Each client thread has a socket to each of 60 shards, so a frame carried one or two requests.

## Method

`prototypes/measure_packets.py` runs `bank` with values of 16 bytes on `eu`, on one shared 32-core virtual machine, over loopback. Nodes have four shards.
Unless a table says otherwise, each shard has full size's 16,000 operations/s, and no loop spins. Packets are the kernel's counts per socket, and one between nodes counts twice.
Variants alternate every 3 s **within one run**, and a figure is the median of three to five windows of 1.5 s. Packet counts repeat well, but the CPU time of one
variant differs by 10 to 30% between windows. Latencies are ms over the floor. Every run had no wrong answer and no miss.

## Where the packets came from

| Packets per operation, 0.5.0 | Two servers at full size, at about 64,000 operations/s each | Loopback, 12 clients per region |
|---|---|---|
| Requests | 0.54; 0.61 | 0.67 |
| Responses | 0.30; 0.34 | 0.57 |
| TCP's acknowledgements of those | 0.15; 0.18 | 0.18 |
| Appends and their acknowledgements | 0.16; 0.14 | 0.20 |
| TCP's acknowledgements of those | 0.05; 0.05 | 0.08 |
| Heartbeats, lease polls and other slow connections | 0.04; 0.03 | 0.02 |
| Total | 1.25; 1.36 | 1.74 |

Clients cause four fifths. At full size, 32 sockets from the node's region had 80% of their packets. About 250 from other regions had the rest, with one request per frame.
A replication link carries data in one direction, so TCP acknowledges nearly every second packet with one of its own.

## Options

`prototypes/frame-intervals.patch` has all of them, as settings of one build. It applies to `7cd912c4`. Six nodes ran 384,000 operations/s with 12 clients per region, in two runs
during which the host withheld about five cores. Three nodes ran half of that on a quiet host, so use their CPU times.

| Option | Packets: six nodes; three | Server µs, three nodes | Client µs | Read p50 | Write p50 |
|---|---|---|---|---|---|
| 0.5.0 | 1.63 to 1.74; 2.04 | 35.0 | 20.8 | 1.2 | 3.8 |
| Per shard: frames 2 ms apart, and late responses wait for the next frame | 0.88 to 1.00; 1.12 | 28.5 | 14.9 | 2.1 | 5.5 |
| The same, with replication frames and cycles 1 ms apart | 0.98; 1.01 | 22.8 | 15.4 | 2.4 | 6.8 |
| The same with 4 ms, and 2 ms for replication | not run; 0.64 | 24.8 | 14.6 | 3.5 | 10.1 |
| One connection per client thread and node, frames 1 ms apart | 0.67; 0.74 | 31.3 | 14.0 | 2.3 | 5.2 |
| Only one connection per pair of nodes | 1.62; not run | | | | |
| **Both, with replication packets 1 ms apart** | 0.45; 0.46 | 25.7 | 14.8 | 2.7 | 7.7 |

**Longer intervals save as much CPU time in the process as the I/O thread does, but need twice the packets at the same latency.** The thread costs 6 µs per operation, and
takes about as much off the loops again. We chose it for the packets, which cost more outside the process than inside, and because loops saturate before the node does.

With 15 nodes and one client thread of 40,000 operations/s per region, a shard had only 2,000 operations/s. Packets fell from 2.72 to 1.91 with intervals per shard, to 1.73 with shared
client connections, and to 0.81 with both kinds. The client's CPU time did not fall there: 24 against 25 to 27 µs.

## The design as built

[Architecture](../docs/architecture.md#shared-connections) has the rules. The first plan gave all sockets to I/O threads. But a request then passes two more wake-ups, and a lone one must not get slower. So each
shard keeps its connections, and the shared ones are a second path for small frames under load. That also leaves uploads, slow links, heartbeats and 0.5.0 on unchanged code.
The price is two paths, and one more socket per client thread and busy node.

| Step, with 8 clients per region | Packets: six nodes; three | Server µs | Of which loops | Client µs | Read p50; p99, three nodes | Write p50; p99 |
|---|---|---|---|---|---|---|
| No sharing | 1.61; 1.79 | 40.4; 34.9 | 35.8; 30.0 | 22.5; 20.0 | 1.2; 2.9 | 3.8; 6.2 |
| Clients share, 1 ms | 0.80; 0.65 | 39.5; 28.8 | 28.2; 18.7 | 15.4; 12.0 | 2.5; 4.9 | 5.3; 8.6 |
| **And replication** | 0.50; 0.42 | 34.1; 24.5 | 20.7; 14.5 | 15.0; 11.5 | 2.5; 4.9 | 6.1; 9.5 |
| That, with 2 ms | 0.43; 0.33 | 32.8; 22.1 | 20.0; 13.9 | 15.5; 11.8 | 2.8; 5.9 | 6.9; 10.8 |
| That, with 1 ms and cycles of 800 µs | 0.50; 0.41 | 30.8; 22.9 | 17.8; 12.6 | 15.0; 12.3 | 2.8; 5.5 | 6.8; 10.8 |
| **2 ms and 800 µs** | 0.43; 0.33 | 29.0; 19.8 | 17.5; 11.9 | 14.5; 11.9 | 3.1; 6.2 | 7.6; 11.7 |
| And the I/O thread's cycle at 600 instead of 400 µs | 0.40; 0.31 | 26.8; 22.7 | 16.4; 12.8 | 13.6; 11.5 | 3.5; 6.9 | 8.5; 13.2 |

A shard uses the first bold row from 25% utilization, and the second from 50%. The second exceeds `bank`'s latency limits on one machine, whose nodes have one shard and never share.

| Other loads, one run each | No sharing | Sharing |
|---|---|---|
| Six nodes with `eu-1` paused: packets; server µs; of which loops | 1.45; 31.6; 28.1 | 0.31; 21.1; 12.7, and with the second bold row 0.23; 16.6; 10.3 |
| Two saturated survivors on 8 cores each, 24,576 callers: operations/s | 1,134,000 | 1,220,000, and 1,268,000 if every shard shares |
| One caller: read p50; write p50 | 0.26; 1.47 | 0.25; 1.39, since nothing is shared |
| 512 callers that wait for each answer: operations/s | 186,000 | **126,000** |

## The final build against its parent

It is `3dd0a7e0`. Three pairs of runs alternated with its parent, and the host withheld about five cores in the third.

| | Parent | Shared connections |
|---|---|---|
| Six nodes at 384,000 operations/s: packets | 1.54; 1.63; 1.13 | 0.53; 0.54; 0.36 |
| Server µs | 38.8; 39.4; 29.7 | 32.8; 30.6; 25.9 |
| Of which loops | 34.0; 34.9; 25.6 | 21.0; 18.7; 17.1 |
| Client µs | 21.4; 21.1; 17.5 | 14.8; 12.1; 13.3 |
| Read p50 | 1.9; 1.7; 3.6 | 2.9; 2.6; 5.8 |
| 512 callers that wait for each answer: operations/s | 192,000; 193,000; 167,000 | 181,000; 179,000; 173,000 |
| Their read p99 | 1.5; 1.5; 2.7 | 3.0; 3.0; 3.4 |

These runs had `SharingTrial.MIN_RATE_SHARE` at 0.95. **The product has 0.92,** with which one run each gave 0.53 packets and 34.6 µs, and 170,000 operations/s against 189,000 for the 512 callers.

With three nodes at 192,000 operations/s, 22 moves/s and `eu-1` paused and restarted, `bank` held: the longest write took 0.84 s, and `done` 3.0 s at p99.
For 10 s each at that rate, a client of 0.5.0 with these nodes, and this client with nodes of 0.5.0, had no retry, miss or wrong answer.

**At full size the gain is smaller.** `eu` ran once with each build on the same 18 servers, at 960,000 operations/s, and both runs held. The figures are from before the region loss.

| Per operation | Parent | Shared connections |
|---|---|---|
| Busy CPU time, µs | 75.4 | 67.6 |
| In the process; outside it | 46.1; 29.3 | 43.1; 24.5 |
| Loops: in user mode; in the kernel | 26.2; 9.7 | 21.7; 4.8 |
| Other threads, with the I/O thread | 0.7 | 6.8 |
| TCP segments, including the tunnel's own | 3.7 | 2.1 |
| Cycles of the shards | 0.10 | 0.09 |
| Over the whole run, in ms: read p50; write p50 | 10.0; 25.1 | 7.5; 17.4 |

**So the minimum of 27 µs is missed, and that of 0.6 packets is not shown.** The product's own packets were not counted; the ratio of the segments extrapolates to about 0.7.
The I/O thread takes back two thirds of what the loops save, and the loops run nearly as many cycles as before.

## Wrong guesses

- **That a shard can see the harm to waiting callers.** It stopped sharing when its request rate fell by 30%, which missed the last row above. A tighter limit would not help: one
  of twelve shards causes only a twelfth of the fall. Now each client thread compares its own call rate in two samples of 200 ms, and a shard changes its own behavior only once half of its frames arrive shared.
- That saturation gains most. A saturated shard already receives large frames, at 0.13 packets per operation. The gain is largest at half load.
- That the existing frame interval only needed lower thresholds. It applies while an attempt is in flight on the same link, and a client with 60 links often has none there.

## What remains

- Longer cycles are the next step. On one machine 2 ms and 800 µs saved another 5 µs, and behind a tunnel their latency would not show. The cycle count suggests that few shards at full size
  reached the 50% that selects them.
- Callers that wait for each answer still lose 6 to 10% of their throughput at half load, and the trials double their read p99.
- Requests from other regions have a packet each, and so have heartbeats. At full size that is about 0.25 per operation, so the target of 0.25 in all needs them to be relayed or delayed.
- A node has one I/O thread, which used 0.3 to 0.55 cores. Nodes with more than eight shards do not share; they would need a thread per group of shards.
- When a client gives up one shard, it resets the shared connection, and so reconnects to the node's other shards too.
- Clients and peers fill the same inbound ring, so a flood of client sections could drop replication frames, which Raft must then repeat.
- The simulator has no shared connections. It already loses and reorders peer frames, but keeps the order of a client's frames to one shard.

# Acknowledged links between nodes

## Problem

The core assumes that a frame is delivered within 1.5 s or never, and a node that returns from silence must be reachable
again within about a second. TCP gives neither. The kernel of a paused process keeps acknowledging bytes, and after packet
loss the retransmission interval doubles, so a connection can stay mute long after the network has healed.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Watch Netty's writability | Heartbeats are so small that they would take minutes to fill the socket buffers. |
| `TCP_USER_TIMEOUT` alone | It does not fire for a paused receiver, or behind a proxy that accepts bytes and drops them. |
| Infer health from the peer's heartbeats | They arrive on another connection, and border links have none. |
| The receiver returns a cumulative frame count | Chosen. It costs one small write per active link every 100 ms. |

The count also gives an exact bound on unacknowledged bytes. `TCP_USER_TIMEOUT` stays on, for a sender that is paused.
A dial that has taken 1 s gets a second one beside it instead of being cancelled, because a handshake with a JVM that has
just started can take longer than that.

## Measurements

One run of nine local nodes with emulated delays, on a shared machine. One HTTP caller wrote sequentially, through
`eu-2`, to a customer whose home was `eu-1`. Every write succeeded.

| Event on `eu-1-0` | Longest write | Other |
|---|---|---|
| Paused for 30 s | 724 ms | |
| Resumed | 60 ms | Its heartbeat links were acknowledged about 0.2 s later. |
| SIGTERM | 66 ms | It stopped in 0.44 s. |

## Limits and wrong guesses

- A frame had to cross its link within the timeout, which stopped large values on slow links. `slow-links.md` replaces that rule.
- Bytes that already reached a paused receiver's kernel can still be read when it resumes.
- We assumed that Netty's HTTP codec accepts any pipeline depth. It closes the connection at 128 by default, which only a
  test with 600 pipelined requests showed.

# The outage and the return of a region

## Problem

The survivors of a lost region serve half as many requests again, and then also send what it missed. After a minute of `bank`
nearly every customer has changed, so a merge copied almost the whole store, in replies of 512 KiB that each held the sender's
thread. The returning process then took its groups by a timer, whether or not it could serve them.

[Backlogs from the log on disk](disk-backlogs.md) have replaced the backlog in memory and its heap reserve.

## Steps

Figures are single runs. "Nine nodes" is `bank` at 300,000 operations/s with an outage of 40 s, on a host with 0.6 to 0.8 cores
of steal. Other changes landed between the runs, so no step has a latency gain of its own that we could measure.

| Step | Reason | Result |
|---|---|---|
| Keep the whole backlog in memory (`e5e2306`) | Sending it is a copy of bytes. A delta by version needs deletion markers and a scan of each customer; the log on disk needs a reader. The [delta](deltas.md) came later. | No merge after 40 s on nine nodes. A node with a small heap still merges. |
| Drop a backlog that exceeds the store | `SlowLinkTest` overwrites two large values, and the log sent six times what a merge does. | |
| Hand half of a takeover to the other survivor | The nearer one won all seven groups, because its logs were newer. | On nine nodes both loops then ran 77 to 86% of the time. Half of those customers pay the longer round trip, so it happens only under load. |
| Send the backlog at 32 MiB/s per shard (`e5e2306`) | | Caught up in 21 s, with a read p99 of 13 to 130 ms on the survivors. |
| Send each group's at 3.5 times its write rate (`0f3cc05`) | With one budget per shard, logs advance unevenly, and re-homed customers meet gaps and are copied whole. | 30 s, and 11 to 57 ms. Catch-up was about 8% of the sender's loop, much of it messages: one append per new entry. |
| 2.5 times or 40 s, in appends of 42 KB; gaps wait 500 ms | The loops had no 8% to spare. | After 60 s at 60,000 operations/s in one jurisdiction: 47 s, without a merge. |
| Pause the failback while the node is the busier one, and hand groups back when its ticks come late | A cold node with too many groups made requests wait for 10 s. Running time does not show this, since a loop fills spare time with shorter cycles. | On nine nodes it returned its first group after 0.4 s, and its worst window had a p99 of 175 ms. |
| Start the ramp when all groups have caught up | The slower catch-up outlasted a ramp that the idle catalog group had started, and six groups moved at once. | |

## At 500,000 operations/s

| Step | Reason | Result |
|---|---|---|
| Send at 3 times the write rate, or within 30 s | Sending took only 1 to 2% of the sender's loop in a profile. | On nine nodes, caught up in 25 s after an outage of 36 s. The survivors were saturated before the return, and their p99 reached 320 ms. |
| Back to 2.5 times or 40 s | The receiver wrote 75 MB/s against the survivors' 40, at 15,000 writes/s, and all nodes share one disk. | |
| Send the paced backlog in the loop's spare time | Requests then come first, unless the backlog is behind its schedule. | |
| Count a returning node as the farthest follower | The survivors exchanged a frame with it in every cycle, and their commits depended on a cold process. | |
| Reserve heap for the backlog before an outage | A heap that grows during the outage takes page faults on the loop. | |

The last four steps were not measured alone. [A second failure](second-failure.md) ends the pacing.

## Compiler options that lost

A takeover deoptimizes the survivors' request path, and a new process compiles for over half a minute. These are runs of one
jurisdiction on 8 cores.

| Options | Compiler time after a restart | Survivor's compiler in the first 2.5 s | Cost |
|---|---|---|---|
| None | 38 s | 0.6 to 0.7 cores | |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | About the same | 0.1 | Loops ran 51% of the time in place of 46% |
| `InlineSmallCode=1000` | 30 s | 0.5 | Not measured |
| That, `MaxInlineLevel=6` and `FreqInlineSize=100` | 22 s | 0.3 | In two pairs of runs, reads took 5 and 11% longer, and writes 2 and 6% |

The survivors' loops bound the load, so none was adopted.

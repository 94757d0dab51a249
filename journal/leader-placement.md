# Leaders follow load

## Problem

At [full size](full-size.md), survivors on hosts that withheld 2 to 5 of 8 cores were backlogged for up to 99% of an outage, beside shards at 48%. Four
mechanisms placed leaders, and none saw a backlog of requests: one counted groups after a takeover, one counted late ticks, one gave up all groups of a slow shard, and one paced
only new processes. Utilization was at most the thread's CPU time, so a saturated loop on half of a core reported 50%, and attracted groups.

A returning region led nothing for about a minute, because its backlog followed a schedule of 44 s.

## Design

[The rules](../docs/architecture.md#leader-placement) are a pure function of a snapshot. `LeaderController` only paces them.

| Choice | Alternative | Why |
|---|---|---|
| The queueing delay decides whether to move, and utilization only where to. | Thresholds of utilization | A loop that batches fills its spare time with shorter cycles. One shard reported 73% with 6 groups, and 86 to 93% with 13 to 17. |
| Utilization is the wall time of the work, plus the wait for a core. | Steal time from `/proc/stat` | Wall time includes steal and page faults, whether or not the kernel subtracts steal from a thread's CPU time. |
| The home asks for one group at a time, by clearing `warming_up` in its answer. | Each leader decides. | A shard has up to eight peers, which would hand over at once. A leader of 0.5.0 obeys the same flag. |
| Each shard predicts its peers' load from the changes of leaders that it has seen in the last 0.9 s. | Peers report a prediction. | In a takeover, all survivors decide within one heartbeat. It also needs nothing that 0.5.0 omits. |
| In a takeover, a peer is expected to receive what its whole region receives here. | Only what this shard gives it | With four peers, every winner would give nearly all its groups away. |
| A home without a queue tries a group every 4 s, whatever its utilization. | A limit of 85% | A region whose normal load is above the limit would never lead its last groups. |
| Late ticks and long syncs remain a [separate signal](slow-nodes.md). | One delay | Fewer groups do not shorten them, so all groups must leave, and the home can tell without load when they have ended. |
| All partitions catch up together, in 6 s if both loops have the time. | One partition at a time; not built | Each pass reads the node's whole shared log, so six turns would read it six times. Each partition still fails back as soon as it has caught up. |
| The leader sends the backlog. | The less busy follower; not built | An overloaded leader now passes the group, and with it the backlog, to that follower. |

## Wrong guesses

- **A group that was received in a takeover could be treated like one that was won.** The survivors' utilizations rise at different moments, and four of six groups came back within 0.5 s.
- **A saturated shard could give a group to any peer without a queue.** Three shards at 88 to 100% passed seven groups around in 6 s. A target must now be below 90%.
- **A group's weight relative to its shard's mean could be compared between shards.** A hot group raises that mean, so it looked affordable to a peer that it then saturated. Heartbeats now carry the mean rate too.
- **Following is cheap.** We assumed a quarter of a shard's load. A node that caught up and led nothing reported 42 to 58%.
- **Only a shard's own relapses should stop its probes.** In the simulator, three shards at 92% led each other's groups, and each waited for another to go first.
- **The first tests counted `elections_won`** to show that leaders had settled. That counter leaves out handovers.

## Measurements

MEASUREMENTS

## Changed tests

| Test | Change |
|---|---|
| `TakeoverBalanceTest`, a survivor that becomes busy | The utilization follows the groups (`LoadModel`). With a constant one, every group would move. |
| `FailbackTest`: the ramp's pause, and a saturated node | A queue stops the ramp and returns groups, in place of a utilization. The steps under heavy load take 0.85 to 2 s, in place of 2 to 7 s. |
| `SlowNodeTest.nodeWithSlowSyncsLeadsNothingAndStillVotes` | After a region's loss it expects no handover, in place of no leadership, because the quorum then needs the slow log. |
| `SlowNodeTest`, planted bug `LATE_TICKS_IGNORED` | A new test finds it. In the old one, the pauses also lengthened syncs. |
| `HomeFollowingTest.customerStaysWhileItsRegionTakesItsGroupsBack` | A queue on all nodes keeps the last group away, in place of a utilization. |
| `BacklogPacerTest`, `UtilizationTest` | They test the new schedule, and `QueueMeter`. |

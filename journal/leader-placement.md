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
| A home without a queue tries a group every 2 s, whatever its utilization. | A limit of 85% | A region whose normal load is above the limit would never lead its last groups. |
| Late ticks and long syncs remain a [separate signal](slow-nodes.md). | One delay | Fewer groups do not shorten them, so all groups must leave, and the home can tell without load when they have ended. |
| All partitions catch up together, in 6 s if both loops have the time. | One partition at a time; not built | Each pass reads the node's whole shared log, so six turns would read it six times. Each partition still fails back as soon as it has caught up. |
| The leader sends the backlog. | The less busy follower; not built | An overloaded leader now passes the group, and with it the backlog, to that follower. |

## Wrong guesses

- **A group that was received in a takeover could be treated like one that was won.** The survivors' utilizations rise at different moments, and four of six groups came back within 0.5 s.
- **A saturated shard could give a group to any peer without a queue.** Three shards at 88 to 100% passed seven groups around in 6 s. A target must now be below 90%.
- **A group's weight relative to its shard's mean could be compared between shards.** A hot group raises that mean, so it looked affordable to a peer that it then saturated. Heartbeats now carry the mean rate too.
- **Following is cheap.** We assumed a quarter of a shard's load. A node that caught up and led nothing reported 42 to 58%.
- **Only a shard's own relapses should stop its probes.** In the simulator, three shards at 92% led each other's groups, and each waited for another to go first.
- **The catalog's group was load like any other.** A starved shard that led it counted as exchanging groups, and took its own back every few seconds.
- **A voter without a queue was as good as the home.** At 92%, a group went to the third voter while its home waited out a backoff, and displaced one of that voter's own, without end. A home with room now relieves a saturated leader after 1 s.
- **The first tests counted `elections_won`** to show that leaders had settled. That counter leaves out handovers.

## Measurements

Each row is one run, and none had a wrong answer. The changes of a row were not measured apart.

**A starved survivor.** Six nodes with 2 CPUs each serve `bank` at 65% of the survivors' capacity. `eu-1` is lost for 45 s, and another process takes half of one survivor's CPUs. The limit is
1,500 ms. On 0.5.0, an earlier run had 1,860,714 misses and a slowest request of 18.5 s. The first three runs shared their machine with the next test.

| Build | Misses | Slowest request, ms | When | `eu-1` leads after, s |
|---|---|---|---|---|
| The controller, and a schedule of 6 s | 0 | 1,350 | The takeover | 21 |
| Backlogs get 10 to 50% of the loop; targets below 90% | 0 | 1,783 | The starved node had taken two groups back | 25 |
| Steps by the size of the overload | 0 | 1,506 | The takeover | 22 |
| Only a shard's own groups count for its backoff | 0 | 1,490 | The takeover | 21 |
| The same | 0 | 1,656 | The catch-up | 24 |

**The misses are gone, but three of five runs exceed the limit.** The starved node spends most of its half core on following, so each of its last groups is a large step.

**A burst during the return.** Three nodes serve transfers at 66% of their capacity. `eu-1` restarts after 20 s, and 10 s later the load is 200% for 20 s. No transfer that is due 5 s after the burst
should miss. **That is not met.** The generator lagged by over 1 s in all three runs, so none of them is valid.

| Build | Caught up after, s | Leads after, s | Last miss after the burst, s |
|---|---|---|---|
| A schedule of 6 s | 46 | 53 | About 27 |
| Backlogs get 10 to 50% of the loop | 25 | 35 | About 12 |
| Steps by the size of the overload | 31 | 41 | About 21 |

The receiver applied 65,000 to 120,000 entries per second, with its unsaved changes above 200 MB. We assume that it is the limit now, since the senders used less than 20% of their loops.

**Full size.** `eu` with 24 M customers on 15 servers, at 960,000 operations/s. The hosts' steal time differed, and other changes landed between the runs.

| Build | Steal | Misses | Longest request, ms | `eu-1` has caught up; leads, s | Handovers without a fault |
|---|---|---|---|---|---|
| 0.5.0 | 7% | 56,051 | 10,000 | 52; 71 | 235 |
| The controller | 16% | 0, apart from starved generators | 8,678 | 37; 80 | 1,181 |
| Steps by the size of the overload; shared connections | One server at 36% | 0 | 1,125 | 28; 45 | 471 |
| The same, on the same hosts, without shared connections | | 0 | 1,071 | 29; 93, and 45 for half of the nodes | 472 |

In the second run, a survivor with half of its cores stolen had given its own groups to `eu-1`, and won them back in the takeover. It then needed 9 s to shed them: healthy targets on such hosts have delays of 15 to 20 ms, and two
transfers exceeded their timeout of 150 ms.

Later changes against needless handovers did not lower their number in [the next run](where-the-time-goes.md).

The target of 20 s is missed. Of the 45 s, 9 s precede listening, 18 s are the catch-up, and 18 s are the steps of a cold process. With four peers per region, a survivor's shard reads its log four times. With all three jurisdictions, those
passes read 780 MB/s per node, saturated every survivor, and caused 1,702 misses. The larger share that an overloaded shard gives to backlogs probably made that worse. One pass for all receivers, and a shorter start,
were not tried.

## Changed tests

| Test | Change |
|---|---|
| `TakeoverBalanceTest`, a survivor that becomes busy | The utilization follows the groups (`LoadModel`). With a constant one, every group would move. |
| `FailbackTest`: the ramp's pause, and a saturated node | A queue stops the ramp and returns groups, in place of a utilization. The steps under heavy load take 0.85 to 2 s, in place of 2 to 7 s. |
| `SlowNodeTest.nodeWithSlowSyncsLeadsNothingAndStillVotes` | After a region's loss it expects no handover, in place of no leadership, because the quorum then needs the slow log. |
| `SlowNodeTest`, planted bug `LATE_TICKS_IGNORED` | A new test finds it. In the old one, the pauses also lengthened syncs. |
| `HomeFollowingTest.customerStaysWhileItsRegionTakesItsGroupsBack` | A queue on all nodes keeps the last group away, in place of a utilization. |
| `BacklogPacerTest`, and three Raft scripts with a paced backlog | They expect the exact entries of the new schedule. |
| `FullDiskMoveTest.cutoversLeaveLogReserveOfSource` | Unchanged. It failed from the controller's commit on, although no leader changes while the logs fill: 34 moves froze within 200 ms, and their commits are always admitted. A full log now admits four at once. |
| `UtilizationTest` | `QueueMeterTest` and `UtilizationMeterTest` replace it. |

# Slow nodes

**Problem.** A node that was stopped for 150 of every 250 ms kept its groups, so p99 never became normal again in `scale-slow-node`, and `status`
showed no problem. One that was paused for 1 s in every 3 lost its groups in each pause and took them back after it.

## Leaderships

The rule, which is now part of [one controller](leader-placement.md), reuses the handover and the postponement of slow checkpoints.

| Choice | Reason |
|---|---|
| Slowness is relative to the fastest peer. | With only an absolute limit, one of three equally starved nodes crosses it first, and gives its load to the other two. |
| One fast voter suffices as a target. | Requiring two would leave a slow survivor its groups during an outage, and would do nothing with two slow replicas. |
| Groups leave in six steps of 600 ms. | A target's utilization lags by about a second. |
| A new process is exempt, but reports its delays. | Its compilation and catch-up would postpone the failback by 30 s. A first version did not measure it at all, so overloaded survivors would have looked slow beside it. |
| A slow follower counts as the farthest for delayed syncs. | The far follower then syncs at once, since it decides most commits. |

In one run of `scale-slow-node` with 100,000 customers and 5,000 operations/s, on a busy machine, p99 was normal again after 6.0 s. In the
simulator, pauses of 1 s in every 3 cause no election after the first 12 s (`SlowNodeTest`).

## Replicas

A capacity is a record of the catalog, and not a field of the map: only the balancer needs it, and every client fetches a changed map. Among several
slow nodes, the balancer reduces the one that has been slow longest, since late ticks, long syncs and backlogs have no common scale.
The automatic reduction ran only in the balancer's model (`NodeCapacityTest`).

## Changed tests

| Test | Change |
|---|---|
| `SlowDiskTest.busyGroupWithSlowSyncsReturnsToItsHome` | The home reports 65% utilization. Its two slow peers would otherwise give it all groups, which would hide a broken failback. |
| `BalancerTest.convergesAfterRandomEditsAndFailures` | It adds nodes until two thirds of each region run, since the balancer otherwise waits for an operator. |
| `BalancerTest.movesNoReplicaToSaturatedOrLaggingNodeThatCompletesLittleWork` | The saturated node has a manual capacity of 100%. |

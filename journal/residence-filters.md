# Residence without probes

## Problem

A client cached 524,288 confirmations per I/O thread. With 24 M customers, 38% of the requests probed first. Each client also
renewed a lease with every shard four times a second.

## Decisions

Only the chosen options were built. The others were rejected by reasoning.

| Choice | Rejected | Why |
|---|---|---|
| A replica adds departures to its filter during and after the scan, and states its position when it sends it. | The position before the scan | The feed keeps 8,192 changes, so an older filter would need a new scan. |
| The scan follows a new read index of each group. | Applying the logs through the own holder entries | A rolled-back disk has applied those too. `ResidenceRaceTest` scripts it. |
| The collector is a cache of the shards' own positions. | A numbering of its own | A client can change its collector, or ask a shard, without losing a filter. |
| The index has a flag for residence. | Reading each header | The header of a customer who has left may be on the disk. |
| The answer to a probe lists no neighbors any more. | Keeping them for their homes | They helped only while the cache could hold the jurisdiction. |

## Measurements

One run of `scale-clients` with 60,000 customers, 198 clients and 6,000 operations/s had 412 extra requests per second, or 0.069 per
operation. The old design had 1.8 at 1,000 operations/s. Renewals do not depend on the load, so the workload's 30,000 operations/s
extrapolate to 0.014. This entry has no run with 4 M customers.

The cost is one redirect when a client first uses a customer of another home. In one `bank` run at 300,000/s, 0.2% of the writes
were redirected in steady load and 0.9% with the fault, against at most 0.07% before. Few of them were slow.

Ordinary seeds revealed six of the nine planted bugs, each within 92 seeds. The other three were tried only in scripted races.

## Wrong guesses

- Renewals are cheap now, so an unused lease could last 30 s instead of 4. The collectors then kept polling, and the idle-traffic
  test measured 16 client messages per node and second against its limit of 4. `FullDiskTest` failed too. A trace showed a write that was sent on a
  connection which had been silent for 5 to 8 s, to a node that had since lost power, so its outcome was unknown. With 4 s, a probe finds that reset first.
- A race with a rolled-back publisher needed only that node to be cut off. Its client had fetched another region's filter during the
  restart, so the planted bug stayed hidden.

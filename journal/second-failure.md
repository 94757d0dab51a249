# A second failure during a catch-up

## Problem

One region is isolated for 20 s under load. When it returns, another is isolated. The quorum now needs a replica that is 20 s
behind, and writes must resume within 3 s. **That is shown for one jurisdiction on 8 cores, and not on nine nodes.**

## Steps

Figures are single runs of one jurisdiction at 25,000 writes/s, with the load generator on the same 8 cores. The outage is the one
that `bench` reports.

| Step | Reason | Write outage |
|---|---|---|
| Before | The follower applied each append before it took the next. | 5.3 s |
| Acknowledge the backlog first, and apply it in slices | A commit needs the entries only in the follower's log. | 2.2 s |
| Send one partition after another, in one window | Each group had its own window, and together they exceeded the link's queue. | |
| Poll the waiting requests per group | Dispatching each of them again took 48% of the loop. | |
| Serve reads before a leader's first commit, unless an inherited entry names the customer | Waiting reads filled the clients' limits for open requests. | 2.5 to 4.9 s in three runs with these steps |
| Pause the applying before refusing appends | Applying filled the limit for unsaved changes, so the follower refused appends, and commits stalled again for 2 s. | 1.8 s |

In the last run, twelve independent HTTP writers waited 0.5 to 0.8 s. They revealed the second stall, which the generator's
figure had hidden in one long gap.

## Log or merge

With three shards per node, each shard's part of the 4.4 GiB of `scale-second-failure-merge` was below the cost of a full copy, so the log was kept. The returning node then logged and
applied every version of 300 documents, and writes were out for 13.6 s (one run, nodes on 20 idle cores).

A merge copies at most one customer per entry, and a delta is no larger than the entries that it replaces. So the limit for an unreachable replica is now the cost of the comparison plus that of one mean customer
per entry. With as many entries as customers, as in `bank`, the old limit is the lower one. The outage fell to 4.0 s, in one run on the same cores.

| Rejected, by reasoning | Why |
|---|---|
| A sketch of the overwritten bytes | It adds work to every applied entry. A merge is not slower for appended bytes either. |
| Choosing when the replica returns | The survivors would keep gigabytes that nobody reads. |
| The same limit for a reachable replica | Large writes could drop the backlog of a running merge, which would then repeat. |

## What misses the limit

| Case | Write outage | Notes |
|---|---|---|
| `second-failure` on nine nodes, 400,000 operations/s | 8.3 s | An early version. The generator lagged 3 s, and the nodes had applied everything after 2.4 s. |
| The same at 300,000 | 4.6 s | Without the last step. The generator lagged 0.9 s and dropped 4,300 requests. |
| An absence of 45 s | 4.6 s | The independent writers waited 2.1 to 3.4 s. Letting more requests wait for the first commit gave 4.2 s, which is within the noise, and was not kept. |
| A heap of 1 GB, at 16,700 writes/s | 8.9 s | The backlog is dropped, so the replica merges 55,000 [deltas](deltas.md). Copies took 3.5 s, and checkpoints as long again. Checkpoints without pauses, with a leader that waits for the merge, gave 8.4 s and were not kept. |

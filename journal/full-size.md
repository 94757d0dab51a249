# `eu` at full size

## Question

Does `eu` hold at 960,000 operations/s with 24 M customers, while a region is lost and returns? Release 0.3.0 did not: when the region
returned, one survivor stalled requests for 14 s, and 7,281 were missed.

One machine cannot answer it. Three replicas of 24 M customers take about 230 GB of disk, the generator's models 48 GB of memory, and the load about 60 cores.
The smallest cluster that answers it has the twelve servers of 8 cores that the target names, and six generators of 8 cores, each with 4 M customers.

If it holds: do all three jurisdictions hold at 2.4 M operations/s with 60 M customers and 55 moves/s? Only that run has erasures in the retained log of a full-size shard, and
border links between many nodes. It needs the 36 servers that the target allows, so that none has more customers than in `eu` alone, and 15 generators.

## The run did not happen in 0.4.0

[Later runs](where-the-time-goes.md) answer the question.

Separate machines are used only once all [scale workloads](../docs/benchmark.md#scale-workloads) pass on one. `scale-restart` does not, and the run with
[data four times the memory](cold-reads.md#version-040-on-an-idle-machine) fails one percentile. So nothing of 0.4.0 is measured at this size, and the sizing in the manual is extrapolated.
[Performance](../docs/performance.md#4-m-customers-per-shard) has the state of each workload.

## Rehearsals on loopback

Each row is one run of [the scripts](../docs/benchmark.md#scripts-for-separate-machines), with values of 16 bytes, on a machine that other work shared. None had a violation or a miss.

| Run | Result |
|---|---|
| Nine nodes and four generators: 30,000 customers, 3,000 operations/s and 5 moves/s, before `9827cb40` | Held |
| The same at `77ca1ccf`, with 30 of 32 cores busy | Did not hold: 7 elections without a fault. Requests waited up to 500 ms before the fault too. |
| The load of one full-size shard, at `9827cb40`: three nodes, 60,000 operations/s, and an outage of 60 s. It had 400,000 customers, where a full-size shard has 1.5 M. | Held. The longest write outage was 609 ms, the catch-up took 47.6 s without a merge, and the region led its groups after 58 s. |

The last run bears on three suspects. It cannot show the cost of a start or a checkpoint with four times the customers, or that of a real network.

| Suspect | Measured | Extrapolated to a server with 6 M customers |
|---|---|---|
| The record cache, of 512 MB per shard for 500,000 home customers | A survivor's shard served 30,000 operations/s with half a core, also at a hit rate of 69%. | The shards have time to spare. |
| The retained log yields to a full disk, and the region would then merge. | The store had 2.3 KB per customer, and grew by about 280 B per write. | 14 GB after loading, and 20 GB with the writes and logs of a run. Retention needs 2.5 GB more. |
| A returning shard applies its backlog only as fast as its checkpoint saves it. | The pacer's schedule set the duration, and the shard used a third of a core. | The backlog per shard is the same, but it touches more customers. |

## Steps

By estimate a run of `eu` takes 15 minutes, or 36 core-hours. A server needs 32 GiB of memory and about 24 GB of free disk, so each run starts from empty directories.

1. `create-cluster bank 4 6144 eu-1=... eu-2=... eu-3=...`, with four addresses per region. Behind a tunnel, add `"listen": {"host": "0.0.0.0"}` to each `node.json`.
2. `create-workload 24000000 960000 eu > full.json`
3. Copy `bank`, `full.json` and a release to all 18 hosts.
4. On each server, start `run-node bank full.json NAME 6 NODE out`, `sample_host.py out --metrics ...` and `tcp_echo.py --listen ...`.
5. Within two minutes, start on each generator `DOMICILE_JAVA_OPTIONS=-Xmx24g run-generator bank full.json NAME 6 INDEX out`, `sample_host.py out` and `tcp_echo.py --connect ... > out/echo.txt`.
6. When the generators have exited, collect each `out`, and run `summarize-report` and `summarize_samples.py`. Repeat with a new name.

For all three jurisdictions, give `create-cluster` five, four and three addresses per region of `eu`, `us` and `br`, and use `create-workload 60000000 2400000` with 15 generators.

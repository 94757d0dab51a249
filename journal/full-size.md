# `eu` at full size

## Question

Does `eu` hold at 960,000 operations/s with 24 M customers, while a region is lost and returns? Release 0.3.0 did not: when the region
returned, one survivor stalled requests for 14 s, and 7,281 were missed.

One machine cannot answer it. Three replicas of 24 M customers take about 230 GB of disk, the generator's models 48 GB of memory, and the load about 60 cores.
The smallest cluster that answers it has the twelve servers of 8 cores that the target names, and six generators of 8 cores, each with 4 M customers.

If it holds: do all three jurisdictions hold at 2.4 M operations/s with 60 M customers and 55 moves/s? Only that run has erasures in the retained log of a full-size shard, and
border links between many nodes. It needs the 36 servers that the target allows, so that none has more customers than in `eu` alone, and 15 generators.

## The run has not happened

Separate machines are used only once all [scale workloads](../docs/benchmark.md#scale-workloads) pass on one. Four do not. So nothing of 0.4.0 is measured at
this size, and the sizing in the manual is still that of 0.1.0. [Scale workloads](scale-workloads.md#the-workloads-on-040) has the runs.

| Workload | State | Open figure |
|---|---|---|
| `scale-slow-node`, `scale-clients`, `scale-memory`, `scale-second-failure` | Passed once each | |
| `scale-long-outage` | Passed its last two runs | |
| `scale-add-drain` | Passed once, then failed on an idle machine | A step of 10 to 20 ms (limit 10) |
| `scale-second-failure-merge` | Fails | Its elections are fixed, but it has not run on an idle machine since. The outage was 6.5 s there, and 16 s on a busy one (limit 8). |
| `scale-rebuild` | Fails | 160,000 customers/s (minimum 300,000) |
| `scale-restart` | Fails | 12.2 s (limit 6) |

## Steps

[The scripts](../docs/benchmark.md#scripts-for-separate-machines) have run once, with three nodes, two generators and 10,000 customers on loopback. By estimate a run takes 15 minutes, or 36 core-hours.
A server needs 32 GiB of memory and about 24 GB of free disk, so each run starts from empty directories.

1. `create-cluster bank 4 6144 eu-1=... eu-2=... eu-3=...`, with four addresses per region. Behind a tunnel, add `"listen": {"host": "0.0.0.0"}` to each `node.json`.
2. `create-workload 24000000 960000 eu > full.json`
3. Copy `bank`, `full.json` and a release to all 18 hosts.
4. On each server, start `run-node bank full.json NAME 6 NODE out`, `sample_host.py out --metrics ...` and `tcp_echo.py --listen ...`.
5. Within two minutes, start on each generator `DOMICILE_JAVA_OPTIONS=-Xmx24g run-generator bank full.json NAME 6 INDEX out`, `sample_host.py out` and `tcp_echo.py --connect ... > out/echo.txt`.
6. When the generators have exited, collect each `out`, and run `summarize-report` and `summarize_samples.py`. Repeat with a new name.

By reading, not by measurement, these are the first suspects:

- The record cache has at most a sixteenth of the memory, which is 512 MB per shard for 500,000 home customers.
- The stores take about 20 GB per server. The retained log yields to a full disk, and the region would then merge.
- A returning shard applies its backlog only as fast as its checkpoint saves it.

# The long fault test with changes of nodes did not settle

**Found by** `bin/fault-test --duration 1800 --seed 1051766554 --customers 48 --nodes-per-region 2 --membership` at `3e0bc2e2`, on ten cores
of a busy machine. [The two earlier runs](harness-omits-retirement-after-recovery.md) failed for other reasons.

**Symptom.** From 1,124 s on, each jurisdiction missed the limit of 120 s to become healthy, mostly with nodes that were `catching_up`. A drain timed out,
and so did handshakes and acknowledgements. The jurisdictions went on serving.

**Probable cause.** The harness lacked CPU time. Its proxy terminates the TLS of all nodes, and had one thread. In later measurements that thread needed 0.50 to 0.76
cores, and got 0.44 beside the nodes on ten cores. Limited to 0.25, it caused a `liveness` violation within 125 s, though with a node that was `unreachable`.
The failed run itself was not measured. One of those measurements also found [a false report](recovery-lists-concurrent-erasure.md).

**Wrong guess.** We expected more threads to be enough. With autogroup scheduling, Linux divides CPU time equally among sessions, and each of the 18 nodes had its
own. While the nodes were busy, all threads of the harness together had the weight of one node. `nice` has no effect between sessions either.

**Fix.** The proxy has one event loop per processor, and `bin/fault-test` starts the nodes in its own session, with `nice -n 5`. No limit, draw, workload or check
changed. Integration tests keep a session per node, since they compete with the nodes of other tests.

## Runs

Both ran the command above on eight cores, with the nodes of release 0.3.0 under a new version number. The figures are from `/proc/*/task/*/schedstat`, from the start of the
load: the cores used, and in parentheses the mean number of threads that waited for a core.

| Harness | Proxy, 8 threads | Clients | Rest of the harness | Nodes | Result |
|---|---|---|---|---|---|
| More threads only | 0.51 (6.4) | 0.12 (1.1) | 0.68 (5.2) | 6.2 (24) | We stopped it after 140 s, without a violation, because the proxy was still starved. |
| Also one session | 0.75 (2.7) | 0.21 (0.6) | 0.76 (2.1) | 5.2 (36) | **Passed** |

The passing run shared its cores with builds and simulations for about half of its time. It had 217 faults, 12 recoveries, 13 drains, 6 region replacements, 3,005 finished moves,
396 erasures and 433,730 successful transactions. The proxy checked 28 million markers. The longest wait for a healthy jurisdiction was 19 s, and the longest write took 4,754 ms.

**Not changed.** A merge starts again after 400 ms without a heartbeat reply (`Merge.isAbandoned`). That could explain why a slow proxy keeps nodes in `catching_up`, but we did not test it.

# Gaps of the tests on real threads and processes

A model that reviewed the fault tests named three gaps. All runs below shared a machine with other work.

## Unsynced writes under the production commit loop

Only the simulator lost unsynced writes, and it replaces the commit thread, its pacer and the shard's loop.

`PowerCutTest` runs three whole nodes of two shards in one process, with a `RecordingDisk` around each log and store. Under
24 writers it captures all disks at one instant, and reverts all, half or 5% of the unsynced sector writes. The nodes restart on
these images, and every write that was acknowledged before the capture must have its value and version. The product gained one
package-private parameter for this. The test does not lose creations, renames or deletions of files, and uses no direct I/O.

To see it fail, `Committer` temporarily published its position before the sync. The first version of the test noticed only at its
third cut: it stopped writes and syncs together, so few early acknowledgements reached the client. Now the syncs stall for 200 ms before
the capture, and the first cut lost writes (one run each).

## One shard, and the exit of a corrupted node

The harness had one shard per node below 18 cores, and always with two nodes per region. It now always has two.
`FaultHarnessIT` [failed on two cores](test-time.md) with two shards, and was not tried there again.

It excused any exit of a corrupted node whose last error contained `Corrupt`, and any refused start of such a node. The first excuse is gone.
The second needs a flipped bit in `label` or `topology.json`, and an error that names that file. The manual did not state this refusal, and now does.

## `region replace` and `region recover`

Both are now changes of `--membership`, and no check of the history or the files was relaxed for them.

- A recovery kills a jurisdiction, and replaces the files of two or three regions with copies. The command must start a new incarnation
  and report no loss. That jurisdiction's next faults follow the command; those of the others overlap it.
- A replacement invalidates the region's name and certificates. The transfers and the supervisor keep their clients for a whole run,
  so one region of each jurisdiction is replaceable: the first of `eu`, the second of `us` and the third of `br`. Customers are
  created in it, re-homed to it and called from it, but no move names it.

Two mistakes of the new code ended a run each: the new region still lists the removed nodes, whose ports the proxy had bound, and
`disk list` takes the new region's name.

## Runs

| Run | Result |
|---|---|
| Nine nodes on 4 cores, 12 customers, seed 1, 330 s of faults, temporarily with only the two new changes | Passed: 4 replacements, 4 recoveries, 32 faults, 115 moves, 25 erasures, 9,922 successful transactions |
| `--nodes-per-region 2 --membership` on 6 shared cores, seed 2 | No result: it was ended after 330 s, before any load, when only `eu` had started. Handshakes timed out. One thread of the harness, by its CPU time the proxy's, had run for 66 s and waited 223 s for a core. |
| The same with only the two new changes, on 9 cores, seed 1 | No result: it started in 56 s, and was ended after about 100 s to free the cores. |
| `PowerCutTest` on 4 busy cores | Passed in 37 s; its first version in 80 s |
| `FaultHarnessIT` on 6 shared cores, once | The run with faults passed. The self-test failed: it started only `eu`, whose first start needs its witnesses abroad. It now starts all nodes and kills the others, and passed with the same assertions. |

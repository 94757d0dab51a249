# Ten tests failed after five changes had landed side by side

Transactions, the feed, residence filters, backlogs from disk and copies of extents landed side by side, each after its own tests only. The whole suite
then failed these tests at `b4dbc828`.

| Test | Failure |
|---|---|
| `CommandValidationTest` | Its list of an application's commands lacks `get_non_residents`. |
| `BoundedStepsTest` | `PlacementFeed` allocates arrays of 8,192 elements in one step. |
| `ScaleSimulationTest` | An idle node sends 15 to 16 client messages per second; the limit is 4. |
| `FullDiskTest.twoFullDisksRefuseWritesAtOnce` | A write ends as `outcome_unknown`. |
| `DiskBacklogTest.findsPlantedBug` | `SUPERSEDED_ENTRY_SENT` fails another assertion than the expected one. |
| `SurvivorRebuildTest.keepsLogsOfTwoReplicasWhoseStoresAreLost` | Invariant `MERGE`: a replica adopts a base without a customer. |
| `UncommittedCutoverRecoveryTest.keepsCustomerIfRecoveryElectsLearner` | An assertion on two nodes. |
| `SimulationTest`, seed 143 | The feed lacks a customer's last state. In a similar seed, two shards' times were 43 minutes apart after steps of the wall clock. |
| `SimulationTest`, seed 206 | A client gets no valid answer to a transaction within 15 s. |
| `RevokedStatusIT` | `cert revoke` of the caller's own user reports `outcome_unknown`. It passed at `a09c3cb0`. |

`ClientLimitsIT.survivesUnfinishedFrames` failed once at `5067afdd`, because the node refused connections. It passed in 33 further runs, so the cause was found only [later](closed-connections-keep-frames.md).
In one sampled run, the heap took at most 428 of its 768 MiB. A failed integration test now shows the logs of stopped nodes.

## Causes

| Test | Cause |
|---|---|
| `CommandValidationTest`, `DiskBacklogTest` | The tests were outdated. The planted bug is now found by its bytes on the follower's disk. |
| `BoundedStepsTest`, `ScaleSimulationTest`, `FullDiskTest` | The product: the placement feed's arrays, and residence leases that never ended. |
| `SurvivorRebuildTest` | [The checker](merge-checker-rejects-recovery.md). So was [seed 312](checker-ignores-resolved-part.md), which had looked like a loss. |
| `UncommittedCutoverRecoveryTest` | Its setup cut a link for 80 ms to delay a promotion. It now cuts it until the destination is prepared. |
| Seed 143 | The product: partitions on disjoint nodes never exchanged their hybrid times. |
| Seed 206 | The product: a payment to an id that was never created stored a fence, which made the id unusable. |
| `RevokedStatusIT` | The product: a race between the revocation and its own response. |

# Full disks in two regions blocked a revocation

**Found by** a model that followed the runbook.

**Symptom.** With two full volumes, `cert revoke` and `node add` failed with "the catalog did not answer", and the user
kept reading.

**Cause.** An edit of the map was an ordinary write, which needs free space in two regions. A node also read the map's
version only in the transaction that writes its report.

**Fix.** Catalog writes other than reports are admitted like erasures, into the logs' preallocated space. A node whose
report fails still reads the map. The error of a refused command has the catalog's reason.

Admitting the reports too was rejected without a trial. Each node writes one per second, so they would use up the space that
revocations and erasures need.

**Test.** `FullDiskCatalogTest.revocationReachesEveryNode`. Its first version waited 60 s before the revocation, and still failed after the fix.
That is the first open case below. The records of the steady clock were a wrong guess at its cause.

**Cost.** One more read after each failed report.

## Idle logs filled, and then refused edits

**Cause.** While a checkpoint lacked space, an idle log reached its reserve, because it stores the durable positions of peers and witnessed disks.
The simulator's small logs took about 32 s. By reading the code, a second source showed: a shard that shares the log kept adding marks, whose
truncations released nothing.

**Fix.** Records have a `LogPriority`. Positions stop first, then erasures, and edits may use half of the reserve. On a full disk, only the shard
with the oldest records truncates for space.

**Tests.** `FullDiskCatalogTest.revocationIsAcceptedWhenLogsHaveOnlyTheirReserve` and `checkpointsOfOneShardDoNotFillSharedLog`, and
`FullDiskErasureTest.revocationIsAcceptedAfterManyErasures`.

**Cost.** A full node stops storing positions after a quarter of its log's headroom instead of all of it. If it then crashes, it recognizes a
rollback of a peer only to a state before that point.

## An added node got no replicas

**Cause.** The balancer needs reports, which the catalog refused.

**Fix.** The balancer runs on the catalog's leader, which now keeps refused reports in memory for it. It does so only while the logs have more than
their reserve, so that replica moves cannot use up the space of revocations and votes.

**Test.** `FullDiskCatalogTest.addedNodeGetsReplicasWithTwoFullRegions`.

**Limit.** A whole drain did not finish with the simulator's logs, which have 64 blocks beyond the reserve where real ones have 4,096. On real processes, a drain of
97 replicas on one shard ended. The log of the other full region grew by about 1 MiB in each 20 s, against 0.6 MiB after the end of a smaller drain.
A second cause had [nothing to do with log space](lagging-node-blocks-drain.md).

# A refused retirement took effect at the next restart

**Found by** a model that examined leads on real processes.

**Symptom.** A paused node resumed during `disk retire`. The command ended with `outcome_unknown`, and the disk stayed
`in_use`. At the node's next restart the disk was retired, an erasure was `done` without it, and the node could not start.

**Cause.** The attestation was recorded first, the shards refused it while they reached the node, and the catalog's leader
repeated it every 10 s.

**Fix.** The record is now the one point of decision. Before it, the command also refuses a disk that only the node's peers
see in use. After it, the shards accept the attestation, so the node stops at once and the command says that the disk is
retired. Voiding the record was rejected: another partition may have committed the attestation, or may still do so, and the
refusal would be false.

**Tests.** `DiskIdentityTest.recordedRetirementTakesEffectWhileTheNodeRuns`, `OperatorHistoryTest`,
`RetiredDiskTest.peerReportsDiskAsInUseUntilItsNodeStops`.

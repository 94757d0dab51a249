# A disk of a discarded history rejoined

**Found by** a model that tested upgrades on real processes.

**Symptom.** A jurisdiction was recovered on 0.2.0, upgraded, and recovered again from the same copies. A node then started on a disk from
between the recoveries, and joined. Quorum reads returned the discarded balance, and a debit above the true one succeeded. An old
`cluster.json` had the same effect without an upgrade.

**Cause.** Nothing remembered the first recovery, so both got incarnation 1, and peers compared only that number.

**Fix.** Each run of the command puts its wall-clock time in the order as an id. Shards store it, and heartbeat replies carry it. Peers of
different recoveries get no session, whatever the clocks say, and the one with the earlier id stops. A recovery of 0.2.0 has no id, and
precedes every one that has, even if its number is higher. Concurrent runs can select the same number, so a shard keeps the ids of all
their orders, and a run starts only with ids that every shard has stored. One common id then means the same recovery.

**Rejected.** A floor from the clock for the number itself: versions below 2^53 and nine-digit attempts leave 900 numbers. Comparing the
times before the numbers: one wrong clock would then stop healthy nodes in cases that the numbers decide correctly.

**Tests.** `RepeatedIncarnationTest` and `RecoveryIdentityTest`. On real processes only the old disk's node stopped, and no read was wrong,
in one run each with a copy, the original disk, an old `cluster.json`, and two forgotten recoveries of 0.2.0.

**Cost.** New fields in the order, the status and the log, and 9 bytes per heartbeat reply after a recovery.

**Second fix.** If the discarded history had a higher number, or the same number and a later clock, its disk stopped the nodes of the present
one, and their error advised destroying the good disks. Healthy nodes also [adopted the discarded map](discarded-map-removes-healthy-nodes.md).
The command now [refuses to guess the number](../recovery-attestation.md), and the error advises keeping the disk until the jurisdiction serves
without it. Tests: `RepeatedIncarnationTest.rejectsDiskOfDiscardedHistoryWithTwoRecoveries` and `RestoredDeploymentIT`.

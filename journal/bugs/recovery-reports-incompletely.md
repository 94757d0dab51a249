# The preview hid the lost time, and an interrupted recovery was never reported

**Found by** a model that tested recovery on real processes.

**Symptom.** With half of the partitions restored, `newest_write_at` was the present, and payments from 18 s earlier were lost.
After SIGTERM the nodes finished alone. The repeated command then printed no lost customer, and `history` stayed empty.

**Cause.** The time was the maximum over all shards. Only the run that saw the end of the recovery reported and recorded it.

**Fix.** The time is the minimum, over the restarted partitions, of each one's newest replica. A shard also stores the earlier time of
each replica that lags, since its other partitions would hide that. A repeated `--accept-data-loss` reads the shards' lists, and
prints and records them if `history` lacks that incarnation.

**Tests.** `RegionRecoveryTest.timeOfNewestWriteIgnoresPartitionsThatLostNothing`,
`RecoveryProcedureTest.newestWriteTimeIsThatOfLaggingReplicaAndNotOfItsShard`, `RepairIT.reportsAndRecordsRecoveryWhoseCommandWasInterrupted`.

**Limits.** A shard without writes makes the time earlier than necessary. The lists are in memory: if a node has restarted before the
repetition, the command says that its log may name more customers.

# After a partial outage, a backup has no restorable time

**Found by** a model that tested the operator's tools.

**Symptom.** Some partitions had no quorum for longer than the agent's retention. Then all disks were lost, and `backup seed` refused every time.

**Cause.** Each partition counted the retention back from its own restore point, so the running ones dropped the time at which the others had stopped.

**Fix.** All count from the lowest restore point of the agent, which its shards share through `RestorePoints`.

**Cost.** While a partition is stalled, the others keep all their history.

**Test.** `BackupRetentionTest.keepsRestorePointOfStalledPartitionInAllOthers` fails without the fix.

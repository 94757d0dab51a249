# One damaged customer makes every seed fail

**Found by** a model that tested the backups.

**Symptom.** One bit of one value was flipped in a repository, and all disks of the nodes were lost. Every `backup seed` then failed as `records_damaged`, so none of the 30 intact customers could be restored.

**Cause.** `RepositoryReader` failed the whole page. Only a repair drops a damaged history, and that needs a node.

**Fix.** A seed asks the agent to return such a customer without records, and stores it as `lost`. If the damage is in a later page, it discards the earlier ones. The query says so,
because the seed of release 0.4.0 would install the partial records.

**Test.** `BackupSeedTest.seedsCustomerWithDamagedHistoryAsLost` fails without the fix.

# A purge erases the only backup of a customer

**Found by** a model that tested the documented limits of backups.

**Symptom.** All disks of the nodes were lost during the purge of a customer of 64 MiB. After a seed, the customer was `lost`, although it was a resident at the restore point.

**Cause.** The agent erased the history with the first header of the purge's generation, before the new snapshot was stored.

**Fix.** The header records a `PendingPurge`, and the snapshot is stored beside the old history. Once the partition's restore point has that snapshot, `HistoryRewriter`
copies it and the later changes into the store's next generation. Only then does the agent purge and sign.

- A page from a replica that has not applied the purge yet was dropped, while the position advanced. It is now requested again.
- A seed of records from before a pending purge omits that purge, which would otherwise be `done` with the values that it was to erase.
- Release 0.4.0 [reads such a header as one from before the purge](agent-rollback-misreads-retained-history.md), so it never signs without an erasure.

An import of the snapshot straight into the next generation was rejected by reasoning: a crash discards an import, while the feed's position has passed its pages.

**Cost.** A purge waits for the snapshot, a restore point and a local copy. Meanwhile the repository has two more copies of the customer's records. The purge of a customer who is
quarantined before its snapshot waits for the release.

**Tests.** `BackupHistoryTest.purgeErasesHistoryOnlyAfterRestorePointHasNewSnapshot` fails without the fix. Two more tests there cover writes, a crash and a departure
during the copy. `BackupChecker` no longer accepts a purge as the reason for missing records.

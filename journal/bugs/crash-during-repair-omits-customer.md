# After a crash during a repair, restore points lack the customer

**Found by** a model that tested the backups.

**Symptom.** An agent was killed while it took the new snapshot of a damaged customer. After its start, `backup create` and `backup verify` succeeded, and the export failed as `customer_not_found`.

**Cause.** The repair's first page erases the damaged history, and with it the mark. That became durable before the list of repairs did.

**Fix.** At each start, `RepairQueue` searches the headers for served customers without a snapshot, and the restore point waits for it. That also heals what release 0.4.0 has left,
and finds the repairs beyond the 256 that the list holds.

**Cost.** One pass over the index, in memory, before the first new restore point. It was not measured.

**Test.** `BackupHistoryTest.repeatsRepairAfterCrashBeforeItPublishesRestorePoint` fails without the fix.

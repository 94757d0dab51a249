# A restore served half of the records, and forgot idempotency keys

**Found by** a model that compared the manual with the promises.

**Symptom.** On real processes, a killed `customer restore` of 40,000 records left a customer that was served with a part of them.
After any restore of a damaged customer, the retry of a payment paid again.

**Cause.** The first 10,000 records replaced the damaged ones and ended the refusal. The others were ordinary writes. And the store refused
every read of a damaged customer, although one flipped bit affects one block of 1 KiB.

**Fix.** A restore is a chain of parts, linked by the epoch, and the customer is quarantined until the last one. The first part copies the stored
results from the intact blocks (`RecordStore.salvageRecords`), and needs a confirmation unless that scan is provably complete.

| Option | Why not |
|---|---|
| A random restore id in the placement | It does not notice that a recovery has lost a part. A recovery raises the epoch, so the epoch does, and needs no field. |
| Refuse a second restore while one is unfinished | A node cannot tell a killed command from a slow one. |
| Always ask for a confirmation after damage | Operators would pass `--yes` by habit. |
| Take valid checksums as proof that no key is missing | A replica that has adopted a damaged peer's header has valid, but outdated blocks. A descriptor now records the cause of the damage. For marks of earlier releases it is unknown, so they need the confirmation. |

**Tests.** The four cases of `CustomerRestoreIT` failed before. `SegmentStoreSalvageTest`, `DamageRepairTest`, and the simulator's `RESTORE` check with
the planted bugs `UNFINISHED_RESTORE_SERVED` and `RESTORES_MIXED`.

**Limits.** Only the leader's blocks are read, although another replica may have the missing one. The results must fit into the change that
clears the records, so beyond 8 MiB the newest of the first 32 MiB are kept. Both cases need the confirmation.

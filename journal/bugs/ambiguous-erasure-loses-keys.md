# An export had no idempotency keys

**Found by** a model that read the manual.

**Symptom.** The retry of a payment after `export` and `import` paid twice. That is the only way to keep the records of an `ambiguous_erasure`. A restore from
`backup export --departed` lacked the keys of the stay abroad for the same reason.

**Cause.** An export omitted all system records.

**Fix.** Export pages have the keys, at the same version as the records. `import` sends them with the command `import_keys`, and `customer restore` with its parts.
A key that the customer lacks is stored without a fingerprint, and answers `outcome_unknown`. A later part of a transaction that finds such a key cannot rule out another order, and refuses.

| Rejected by reasoning | Why |
|---|---|
| Exporting the results | A replayed success is false if the file was edited or imported in part. Versions and fingerprints belong to the old id and cluster, and results can hold deleted values. |
| A line of its own for the keys | Lines without `key` are documented, but programs that read exports assume that a customer with records has none. So the keys are a field of [the first line](retry-during-import-pays-twice.md). |

**Cost.** It needs feature level 2, because the `import` of 0.4.0 rejects unknown fields. An imported key is kept for the whole retention again. An import takes one more request per 500 keys.
Small customers are now read as an export page instead of a scan, and their stored results count toward the 32 KiB of a prefetch. None of this was timed.

**Tests.** `LostHistoryIT.exportAndImportKeepIdempotencyKeys` and `backupExportAndImportKeepIdempotencyKeys`, `ImportExportIT.exportsImportedIdempotencyKeysBeforeRecords`,
`DamageRepairTest.restoreAddsKeysOfExportThatTheCustomerLacks`.

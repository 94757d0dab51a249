# An export of several pages had expired records

**Found by** a model that tested retention, on real processes.

**Symptom.** The export had records that had expired up to 0.4 s before its last write.

**Cause.** `ExportSessions` checked the deadlines only for the first page, but an export has the state at its last.

**Fix.** Every page waits for the deletion of the expired records.

**Cost.** One commit per page, for a customer whose records keep expiring.

**Test.** `OverdueRecordTest.exportOmitsRecordThatExpiresBeforeItsLastPage`.

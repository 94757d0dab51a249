# A request that joined a purge kept the values that had expired since the first request

**Found by** a model that tested purges beside expiry.

**Symptom.** A purge waited for the deletion of many expired records. More records expired, and a second request got the same purge. At `done`, all three stores had their values.

**Cause.** The commit waited only for the deadlines before the first request.

**Fix.** Each request that joins moves that time to its own.

**Cost.** Requests that repeat faster than the sweeper deletes delay the commit while records keep expiring.

**Test.** `OverdueRecordTest.purgeErasesRecordsThatExpireBeforeASecondRequestJoinsIt`.

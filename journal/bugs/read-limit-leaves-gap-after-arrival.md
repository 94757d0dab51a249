# A request's read limit leaves a gap in the backup after an arrival

**Found by** a model that tested the backups of arrivals, once, with writes that replaced just under 8 MiB.

**Symptom.** The backup lacked the states between the arrival and such a write, although it was below the documented limit.

**Cause.** The leader read the [replaced records](backup-lacks-history-of-arrived-customer.md) under the read limit of the request, which the HTTP gateway sets for its first attempt.
Any larger value counted as unreadable. Without a read limit, the same sizes left no gap.

**Fix.** The leader lifts that limit, which only bounds the response. The limit of 8 MiB for the change remains.

**Test.** `BackupCoverageTest.hasStateOfArrivalWhoseReplacedRecordsAreJustBelowLimit` fails without the fix.

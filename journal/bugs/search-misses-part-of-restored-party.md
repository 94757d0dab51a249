# The search missed a lost part whose counterpart was restored or erased

**Found by** a model that tested the search for partial transactions.

**Symptom.** A recovery lost a debit, and kept the payee's credit and its later `customer restore` or erasure. The payer was served without the debit.

**Cause.** Both remove all records, and so the only link.

**Fix.** A restore keeps the newest readable links since the last recovery, up to 64 KiB (`SalvagedLinks`). It drops the earlier ones, since it is often the answer to the search that has reported them.

**Test.** `SearchCoverageTest.findsLostPartWhoseCounterpartWasRestored`.

**Cost.** A second scan of at most 8 MiB in the first part of such a restore.

## An erased party

**Fix.** From level 2 on, an erasure keeps the newest link with each of the latest counterparts in its `Move`, up to 2 KiB (`ErasedLinks`). So does one that a recovery repeats. The search reads them here and across the border.
The change to `done` sets the header's deadline, at which the expiry sweeper removes them, but not while a search is pending. A seed omits them: it clears that deadline, and has its own audit.
They reveal nothing that the counterparts' own links do not, and expire with those.

**Tests.** In `SearchCoverageTest`, `findsLostPartWhoseCounterpartWasErased`, `findsLostPartWhoseCounterpartWasErasedAbroad` and `quarantinesCounterpartOfErasedPartyOnlyIfItsPartIsLost`.
`tombstoneKeepsOneLinkPerCounterpartUntilItExpires` and `seededTombstoneHasNoLinks` check the retention.

**Cost.** A scan of at most 1,024 links per erasure, up to 2 KiB in each of its entries, and one more change a day later. That was not timed.

## Open

Links that are unreadable, or beyond those limits (`findsLostPartWhoseCounterpartWasErasedAfterDamage`). No disk then has a trace of the transaction. An erased party is still listed by name.
Higher limits would let a merchant's erasure fail on a full disk.
A model that tested the fix showed that the scan's limit applies even with two counterparts (`findsLostPartBehindManyNewerLinksOfErasedParty`). No fix was built: the scan runs in the erasure's one step,
so a longer one would hold the shard, and would have to be spread over steps.

A restore by release 0.4.0 leaves neither links nor a horizon, and so looks exactly like a lost part. Its counterparts are quarantined needlessly, and can be released (`reportsNoCompleteTransactionAfterRestoreByPreviousRelease`).

Only reasoning supports leaving that open. The one remaining sign is a commit time after the decision time in a customer without an intent. But a restored log can end with a change that a deposed leader never committed, and a
recovery gives every header a new time. That rule would therefore hide lost parts, which is worse than a quarantine that names its cause.

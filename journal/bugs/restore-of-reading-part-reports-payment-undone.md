# The retry of a whole payment is `write_undone` after the restore of a customer that it has only read

**Found by** a model that tested the fixes of idempotency keys. No release has this bug.

**Symptom.** The first part of a keyed payment only checked a record. After a `backup restore` of that customer alone, the retry failed as `write_undone`,
which tells the caller to pay again.

**Cause.** The first customer's restores judged the whole transaction, although all its writes belong to other customers.

**Fix.** In this case, the first part returns its replay with `is_read_undone`. The client then asks each writing part, which judges its marker by its own restores.
The repeat is a replay if all are kept, and `write_undone` if all are undone. Otherwise it is `outcome_unknown`: if they differ, if one does not answer, or if one has no marker.
A client of 0.4.0 cannot ask, so the node answers it with `outcome_unknown`.

**Cost.** Such a repeat takes one more round trip per writing part. A restore that omits the first customer still leaves the repeat a replay, as the manual says.

**Tests.** `RestoredKeyTest.judgesPaymentByItsWritingPartsAfterRestoreOfReadingPart` and `reportsUnknownOutcomeWithoutMarkersAfterRestoreOfReadingPart` failed without the fix.
`refusesPaymentFromAfterTheRestoredTime` expected the wrong answer, since it restored only the reading customer. It now restores all three.

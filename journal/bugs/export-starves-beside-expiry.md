# An export starved while its customer's records kept expiring

**Found by** a model that tested the fixes of scans, on real processes. Release 0.4.0 has the bug too.

**Symptom.** Beside 7,000 puts per second with a time to live of 1 s, at a round trip of 20 ms, `export` failed after 32 s.

**Cause.** A page waits until no timer is due, and deleted only 64 records per commit, or 3,200 per second.

**Fix.** Like a [scan](waiting-scans-stall-expiry.md), an export that has met a whole batch proposes up to eight in one step. No write lies between them, so the last can advance the header's first deadline.

**Limit.** An export still fails while more than 512 of its customer's records expire per commit, which is 25,600 per second at 20 ms.

**Test.** `DeadlineOrderTest.exportsBesideContinuousExpiryAndWrites` fails without the fix.

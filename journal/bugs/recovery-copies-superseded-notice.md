# A concurrent recovery copied an erasure notice that its witness was dropping

**Found by** a model that checked [the reservation of ids](issuer-forgets-restored-customer.md) on real processes.

**Symptom.** eu served a new customer with the id of a forgotten, erased one. us was recovered from a copy with the old notice, and br from complete
copies at the same time. A later recovery of eu erased the new customer (2 of 4 runs).

**Cause.** us dropped its notice, but br had read it before. br stored it, because only its own header and foreign tombstones could count as superseded.

**Fix.** A notice from another witness counts too. That alone passed the first test, but 9 of 24 customers were still erased on real processes:
a home lists a customer who never moved only if the query names it. So the query now also names the digests of such notices.

**Tests.** In `ForgottenCreationRecoveryTest`: `concurrentRecoveryCopiesNoSupersededErasureNotice` and `recoveryWithoutHeaderCopiesNoSupersededErasureNotice`.

**Cost.** After a recovery abroad, a page with erasures that this jurisdiction does not know is queried twice.

# A concurrent recovery copied an erasure notice that its witness was dropping

**Found by** a model that checked [the reservation of ids](bug-issuer-forgets-restored-customer.md) on real processes.

**Symptom.** eu served a new customer with the id of a forgotten, erased one. us was recovered from a copy with the old notice, and br from complete
copies at the same time. A later recovery of eu erased the new customer (2 of 4 runs).

**Cause.** us dropped its notice, but br had read it before. br stored it, because only its own header and foreign tombstones could count as superseded.

**Fix.** A notice from another witness counts too.

**Test.** `ForgottenCreationRecoveryTest.concurrentRecoveryCopiesNoSupersededErasureNotice`.

**Cost.** None.

# On full or stalled disks, the replay of a declined payment was `outcome_unknown`

**Found by** a model that tested the fixes of the request path.

**Symptom.** A keyed payment across customers had failed its `min`. After the volumes had filled, its repeat got 504, where 0.4.0 returned 412.

**Cause.** A failed condition is reported after a lookup of the key at the other customers. That lookup was admitted as a write, although it stores nothing.
A stalled quorum refused it too, and so it was with the lookup of a marker.

**Fix.** A lookup needs no disk space, and stores no fence. During a stall it is admitted unless its customer has a pending write, for which it would have to wait.

**Tests.** `DeclinedPaymentTest.replaysFailedConditionOnFullDisks` and `replaysFailedConditionWhileDisksStall` failed without the fix.

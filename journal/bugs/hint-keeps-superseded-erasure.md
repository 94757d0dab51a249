# A restored erasure was kept if the new customer had moved

**Found by** a model that checked [the reservation of ids](issuer-forgets-restored-customer.md) on real processes.

**Symptom.** All jurisdictions were recovered to before an erased customer's creation. The id was created again and moved to us. br was recovered
from a copy with the old erasure, and kept it. A later recovery of us from complete copies erased the new customer (3 of 3 runs).

**Cause.** An erasure is superseded if the newest location is a serving home. The source's hint has the same attempt as the home, and won the tie by its name.

**Fix.** The serving home wins the tie.

**Test.** `ForgottenCreationRecoveryTest.newCustomerThatHasMovedSupersedesRestoredErasure`.

**Cost.** None.

# A prepared part commits on top of lost writes

**Found by** a model that tested the operator's tools.

**Symptom.** After a recovery, customers were served with the second of two payments and without the first.

**Cause.** An intent is a system record, so it set no `has_gap`. A read then accepted the rollback, and the resolve applied mutations that were evaluated on the lost state.

**Fix.** The leader accepts no rollback while the customer has an intent. Its commit then sets `has_gap` like any surviving write. How entries apply is unchanged.

**Tests.** `PartialTransactionTest.commitsNoPartOnTopOfLostWrite`.

# A recovery erased a new customer with the id of an erased one

**Found by** a model that tested the operator's tools.

**Symptom.** A customer of eu was erased in us. Both were recovered from copies that predated it, and eu created the id
again. A later recovery of eu from complete copies erased the new customer.

**Cause.** The notice in br counted only for a customer whom some jurisdiction could locate. The first recovery ignored it,
and the second applied it.

**Fix.** A recovery stores every erasure abroad in `erasing_jurisdictions`, and any header blocks the creation of its id. We
rejected an attempt number in the notice: a repeated erasure and a new customer both have an incarnation's floor, so it would
not order them.

**Test.** `ErasureAfterRecoveryTest.issuerRefusesIdWhoseErasureOnlyThirdJurisdictionKnows`.

**Cost.** One header per notice that the jurisdiction had lost. If all jurisdictions lose an erasure and the issuer's run
gets no file that shows it, the id is still released, and such a file in a later run erases the new customer.

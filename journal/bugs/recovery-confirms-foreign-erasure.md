# A recovered jurisdiction confirmed an erasure that was unfinished abroad

**Found by** a model that tested the operator's tools.

**Symptom.** eu was recovered with the audit logs of us. It then answered `done`, with a receipt, for a customer whom it had
never held, while the erasure in us still waited for a node.

**Cause.** To block the id, a recovery ran an erasure of its own for each given foreign erasure of an unknown customer.

**Fix.** It stores only an entry in `erasing_jurisdictions`, as for a notice. That has no move, and changes no answer but
that to a creation.

**Test.** `ErasureAfterRecoveryTest.givenForeignErasureOfUnknownCustomerStartsNoMove`.

**Cost.** The entry is the empty string if the erasing jurisdiction is unknown.

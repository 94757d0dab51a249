# The check for another order of the parts took any refusal for "none"

**Found by** a model that read the fixes of idempotency keys.

**Symptom.** A payment of 0.4.0 had its key at the payee, who was then damaged. Its reordered repeat was reported as declined, because the first call had emptied the account.

**Cause.** `PartOrderCheck` continued after every failure that was neither a mismatch nor transient.

**Fix.** It continues only after the expected answer, an absence, or the `invalid_argument` of a leader of 0.4.0. Once the customer has reported the key, that one is `unavailable` too.

**Cost.** A declined keyed payment to a quarantined customer gets `outcome_unknown`.

**Test.** `TransactionKeyTest.reportsNoDeclineWhileCustomerWithKeyIsDamaged`. The change of leaders between two lookups has no test.

A second lead was that the record of `first_key` can expire before another customer's result. Each lasts for the whole retention, so that breaks no promise.

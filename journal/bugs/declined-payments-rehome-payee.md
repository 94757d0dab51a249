# Declined payments re-homed their payees despite `keep_home`

**Found by** a model that tested the fixes of the request path.

**Symptom.** After 36 s of declined payments with `keep_home` from another region, the payee's home had moved there.

**Cause.** `PartOrderCheck` built its lookup without `keep_home`, so it counted as the payee's traffic.

**Fix.** The lookup always has `keep_home`.

**Test.** `DeclinedPaymentTest.payeeIsNotRehomed` failed without the fix.

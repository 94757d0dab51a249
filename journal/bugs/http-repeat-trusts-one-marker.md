# The HTTP repeat of an undone payment was a replay after the payer had left

**Found by** a model that tested the fixes of transactions. No release has this bug.

**Symptom.** A keyed payment had a second part that only read. Payer and payee were restored to an earlier time, and the payer moved. The repeat returned `replayed`.

**Cause.** The gateway asked only the first resident for its marker. A part that only reads has no write that a restore could undo.

**Fix.** It asks every resident. Those that write must agree. If only reading parts have the marker, the answer is `outcome_unknown`.

**Cost.** Such a repeat takes one round trip per later part.

**Test.** `RestoredKeyTest.gatewayJudgesPaymentOfDepartedPayerByWritingParts`.

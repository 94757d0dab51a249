# A reordered repeat pays twice if release 0.4.0 has sent the first call

**Open. Found by** a model that tested the fixes of idempotency keys.

**Symptom.** A keyed transfer went through a gateway of 0.4.0 during the rolling upgrade. After `upgrade finalize`, its repeat with swapped parts paid again.
This lasts until the keys of the last gateway or Java client of 0.4.0 have expired.

**Cause.** Only the coordinator sees all parts, so only it can compute the [marker](reordered-parts-pay-twice.md). That of 0.4.0 sends none.

**Attempts.** These designs were checked against the code. None was built.

- The leaders compute the marker. Each sees only its own part, and only the first sees the key.
- The repeat looks for the key at its other parts. A key belongs to its first customer, so a match does not prove a repeat: a refund may use the payment's key with
  the other customer first (`keepsKeysOfDifferentFirstCustomersApart`). A refusal on the key alone would break such programs.
- The lookup also compares the stored fingerprint. That hashes the parts in their first order, so the client would have to send one for each permutation, which is
  feasible only for a few parts. Every keyed transaction would also send its key to the other customers' nodes, and the lookup would have to precede the first
  part's conditions, at the cost of a round trip. This could fix transfers of two parts, and is left to try.

**Test.** `TransactionKeyTest.refusesReorderedRepeatOfPaymentFromPreviousRelease` is expected to fail.

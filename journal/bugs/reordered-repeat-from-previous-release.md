# A reordered repeat paid twice if release 0.4.0 sent it

**Found by** a model that tested the fixes of idempotency keys.

**Symptom.** A keyed transfer was repeated with swapped parts by a client of 0.4.0, and paid again.

**Cause.** That client sends no [marker](reordered-parts-pay-twice.md), and the key only with its first part.

**Fix.** With two parts, each customer's marker is a hash of the key and of the fingerprint of the order in which that customer is first. The leader of an unmarked
first part has both, so it computes the marker itself. No record is added.

**Cost.** One hash and one lookup for a keyed first part from 0.4.0.

**Open.** With n parts, each customer would need (n - 1)! markers. If 0.4.0 sends both calls, neither customer ever sees both the key and the other order, and a fingerprint
cannot be reordered. A query between the leaders would find the key, but could not tell a repeat from a refund that reuses it, which 0.4.0 allows.
`TransactionKeyTest.bothOrdersFromPreviousReleasePayOnce` is expected to fail.

**Test.** `TransactionKeyTest.reorderedRepeatFromPreviousReleasePaysOnce`.

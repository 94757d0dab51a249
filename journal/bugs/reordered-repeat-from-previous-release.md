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

A later tester showed two more cases in which the repeat's first customer has no marker. Its leader then sees only a key and a fingerprint that it has never stored, as for a new transfer.

| Case | Why it stays | Expected to fail |
|---|---|---|
| 0.4.0 led that customer during the first call | That leader has stored nothing of the key. | `reorderedRepeatFromPreviousReleasePaysOnceIfThatReleaseLedSecondCustomer`, which omits the later marker instead of running 0.4.0 |
| That customer was exported and imported | A marker depends on both ids and the cluster secret, so an exported one would not match under a new id or cluster. The customer never stores the key itself, which is contents of the other. | `reorderedRepeatOfImportedKeyFromPreviousReleaseHasNoEffect` |

No fix was built for either. Exported markers would cover an import with the same ids and secret.

**Test.** `TransactionKeyTest.reorderedRepeatFromPreviousReleasePaysOnce`.

## What a fix would need

No leader can decide these cases from its own records, since the repeat is, for each of them, identical to a new transfer that must succeed:

| Leader | Receives from the client of 0.4.0 | Has stored |
|---|---|---|
| Of the repeat's first customer | The key, and the fingerprint of the new order | Nothing of the key |
| Of the former first customer | Its operations, without key or fingerprint | The key, which this request does not name |

If 0.4.0 leads the first of them during the repeat, no new code sees the key at all, so no fix is possible. Otherwise the two leaders would have to exchange the key, and the parts or their hashes, before the decision. That is a new peer protocol
with contents in the commit path, only for clients of 0.4.0. It is not shown to be impossible, and was not attempted. Refusing their keyed transactions would break the rolling upgrade. With a client of 0.5.0, only a leader of 0.4.0 misses the repeat.

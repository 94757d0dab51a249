# A reordered repeat paid twice if release 0.4.0 had sent the first call

**Found by** a model that tested the fixes of idempotency keys.

**Symptom.** A keyed transfer went through a gateway of 0.4.0 during the rolling upgrade. After `upgrade finalize`, its repeat with swapped parts paid again.

**Cause.** Only the coordinator sees all parts, so only it can compute the [marker](reordered-parts-pay-twice.md). That of 0.4.0 sends none.

**Fix.** Every later part carries the key, and its leader looks it up under the customer's lock. A hit proves nothing, because a refund may use the payment's key with
the other customer first. So the attempt aborts, and `PartOrderCheck` sends that customer the fingerprint of each order that starts with it. A match fails as
`idempotency_mismatch`; otherwise the transaction runs again. The same check precedes the report of a failed condition, which the first run could have caused.

The key is contents of the first customer. An attempt therefore carries it only while that customer's residence is confirmed, and one without it is a conflict too.

**Rejected.** The leaders cannot compute the marker, since each sees only its own part. A lookup before every transaction would cost a round trip.

**Cost.** One more record lookup per later part. A declined keyed transaction takes one more round trip per later part, and ends as `outcome_unknown` if one of those is unavailable.
A key that another party has used costs one aborted attempt, and beyond 128 MiB of hashing the transaction. None of this was timed. Release 0.4.0 ignores the new fields.

**Limit.** A coordinator of 0.4.0 [sends no lookup](reordered-repeat-from-previous-release.md), and a leader of 0.4.0 makes none. Once the first customer has left, the others still have no trace of a key from 0.4.0, so
`gatewayReplaysPaymentFromPreviousReleaseAfterPayerHasLeft` is still expected to fail.

**Tests.** `TransactionKeyTest.refusesReorderedRepeatOfPaymentFromPreviousRelease`, `refusesEveryOrderOfThreePartsFromPreviousRelease` and `omitsKeyFromPartThatIsSentAfterResidenceWindow`.

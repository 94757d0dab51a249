# A recovered departure forgot the idempotency key of the creation

**Found by** a model that checked clients' histories on real processes.

**Symptom.** A customer was created in eu with an idempotency key, copied, and moved to us. After eu was recovered from the copies, the repeated
creation was refused, although every copy had its result.

**Cause.** The start of a move copies the creation's summary to the tombstone. The reconciliation repeated the departure without that step.

**Fix.** The reconciliation in the issuer copies an unexpired summary before it removes the records.

**Test.** `CreationKeyRecoveryTest`.

**Cost.** Up to two reads of the store per departed customer.

**Damaged records.** The first fix still forgot the key if the leader's own records were damaged, although another replica had them. A model found that by
reading. The leader now repeats its page until the customer is repaired, is known to be damaged everywhere, or has waited 10 s.
`creationIsReplayedIfOnlyOneRestoredCopyIsIntact` shows it. Its first versions passed without the fix: the scrubber's first pass repaired the small store, and then the test damaged only a superseded record.

# A recovered departure forgot the idempotency key of the creation

**Found by** a model that checked clients' histories on real processes.

**Symptom.** A customer was created in eu with an idempotency key, copied, and moved to us. After eu was recovered from the copies, the repeated
creation was refused, although every copy had its result.

**Cause.** The start of a move copies the creation's summary to the tombstone. The reconciliation repeated the departure without that step.

**Fix.** The reconciliation in the issuer copies an unexpired summary before it removes the records.

**Test.** `CreationKeyRecoveryTest`.

**Cost.** Up to two reads of the store per departed customer. The key is still forgotten if the leader's records are damaged.

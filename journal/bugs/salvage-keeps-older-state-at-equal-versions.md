# A restore could keep an older list of holds

**Found by** a model that tested the export of idempotency keys.

**Symptom.** Found by reading: if no replica could read all system records, the merge of their replies kept the leader's state of a record unless another had a higher version.

**Cause.** A hold raises no version, and a stored failure has that of the next write. So two states of the holds, or of a request slot, can have equal versions.

**Fix.** At equal versions, the holds of both states are kept, and the slot's result with the higher counter. A removed hold can thus return, and must be removed again.

**Test.** `PeerSalvageTest`.

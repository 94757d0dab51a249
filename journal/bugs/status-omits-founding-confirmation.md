# `status` did not say that nodes wait for `founding-confirmed`

**Found by** a model that read the journal's leads.

**Symptom.** The nodes of a jurisdiction that refused its founding were `recovering` for ever. Only their logs named the confirmation.

**Cause.** The refusal went to the host's log, and not into the shard's status.

**Fix.** The status has a field for it, and such a node is `waiting_for_founding_confirmation`.

**Test.** `BootstrapTest.statusNamesAwaitedConfirmation`.

# A line with refused keys rejected its whole batch

**Found by** a model that tested the export of idempotency keys.

**Symptom.** Before `upgrade finalize`, one line with `idempotency_keys` rejected 72 of 200 lines.

**Cause.** The line shared a batch with lines that had no keys.

**Fix.** Lines with keys are [a target of their own](retry-during-import-pays-twice.md). The import names the rejected line and fails; the customer's other records are served without the keys.

**Test.** `ImporterTest.rejectsOnlyLineWhoseIdempotencyKeysAreRefused`.

# An `ambiguous_erasure` continues without its idempotency keys (open)

**Found by** a model that read the manual.

**Symptom.** The records of such a customer can only be exported, and imported under an unused id. The retry of an earlier payment under that id pays twice.

**Cause.** An export has no stored results.

**Not fixed.** A release under the old id is unsafe, because another jurisdiction can keep its tombstone. The remaining fix is a new kind of line in exports, and an import that writes system records. It was not built.

**Test.** `LostHistoryIT.exportAndImportKeepIdempotencyKeys`, which is expected to fail.

# `customer restore` could drop a file's keys silently

**Found by** a model that tested the export of idempotency keys.

**Symptom.** Found by reading: before `upgrade finalize`, the command sent the file's idempotency keys, which a leader of 0.4.0 ignores.

**Cause.** Only `import_keys` was gated.

**Fix.** The command refuses a part with keys below level 2. An export has them in its first part, so nothing is changed.

**Test.** `RollingUpgradeIT`.

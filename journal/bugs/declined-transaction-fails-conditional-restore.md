# A declined transaction failed a conditional restore

**Found by** a model that tested [an earlier fix](aborted-reads-fail-group-restore.md), on real processes.

**Symptom.** After a declined transaction, `backup restore --if-version` failed as `condition_failed`. So did a restore after its prompt, if the customer had stored the transaction's idempotency key.

**Cause.** The preview required the exact version, so the node was never asked. And `WriteDetector` took the stored result of a decline for a write.

**Fix.** The preview leaves a higher version to the node, except in a dry run. A change that has no user's record and keeps the version is no write.
The command also asks the node if the records equal the backup's: it reported `unchanged` after later writes that cancelled out, if the agent had not read them yet.

**Test.** `ConditionalRestoreTest`.

**Cost.** With `--if-version`, a later write is reported only after the prompt. A decline that is a leader's first change of the customer skips versions, and still counts as a write.

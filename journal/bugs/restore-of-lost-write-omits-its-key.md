# The restore of a write that a recovery has lost omits its idempotency key

**Found by** a model that tested the backups.

**Symptom.** A recovery from copies lost a payment, and `backup restore` brought it back. Its retry paid again.

**Cause.** The restore wrote only the user's records.

**Fix.** If a recovery follows the restored state, or the customer is unreadable, the command also sends that state's results and its list of restores. The node stores each
result that is missing, different or undone, with the restore's version, so that a later restore undoes it together with its effect.

**Cost.** Such a restore reads the customer twice from the agent, and can take more parts. A node of 0.4.0 ignores the results.

**Test.** `BackupSeedIT.requireKeyOfRestoredPayment`.

# A restore undoes half of a transfer that runs during the command

**Found by** a model that tested the search for partial transactions and the backups' links.

**Symptom.** `backup restore` of many customers exited with 0 after it had undone only the credit of a transfer from a customer whom it had already restored.

**Cause.** The audit skipped every counterpart that the command names, also one whose restore preceded the transaction.

**Fix.** The command notes the agent's restore point at its start. A part that was decided later fails the customer's restore, whoever the counterpart is.

**Tests.** `RestoreConsistencyTest.reportsTransactionBetweenTwoRestoresOfOneCommand`.

**Cost.** Such a transaction also fails the restores if it precedes both.

A failure leaves the restored counterparts [refused](interrupted-restore-halves-transfer.md).

# The restore of a refused customer ignored the agent's lag

**Found by** a model that read the code of `backup restore` while it tested the runbook.

**Symptom.** A transfer committed while the agent's volume was full, and the payee was then damaged in all regions. `backup restore` of the payee alone succeeded without any option, and undid its half.

**Cause.** The command asks the nodes for the transactions that the backup lacks so far. They list no changes of a refused customer, so it skipped that check.

**Fix.** If the agent's restore point precedes the writes that were acknowledged at the command's start, any transaction after it counts as partial for a refused customer.

**Cost.** While the agent lags by more than the 30 s that the command waits, such a restore needs `--accept-partial-transactions`, even without a transaction. That includes the repeat of an unfinished restore.

**Test.** `RestoreConsistencyTest.refusesDamagedCustomerOnlyIfAgentLags` failed without the fix.

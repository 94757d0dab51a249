# A running or interrupted `backup restore` served half of a transfer

**Found by** a model that tested the search for partial transactions and the backups' links.

**Symptom.** While the command restored a shop and its payers, and after a failure until its repeat, a restored payer was served beside the shop's old balance.

**Cause.** Each customer's restore was one change that was served at once.

**Fix.** The previews find the customers who share a changed transaction (`RestoreGroup`). Each is restored with `has_more`, which leaves it quarantined as `unfinished_restore`. An empty last part ends that
once all are restored. So the served members are either all old or all new. Nodes of 0.4.0 know both parts.

A repeat used to replace all records of such a customer, which could drop idempotency keys. It now reads the unfinished records and writes the difference, unless the node is of 0.4.0.
The agent does not see an unfinished restore, so its audit ignores that period, and the node refuses a repeat for another time without `--accept-partial-transactions`.

**Rejected.** Locking all members before the first restore takes a third pass and a new quarantine reason, which would wait for `upgrade finalize`.

**Tests.** `GroupRestoreIT` and `RestoreConsistencyTest.servesNoHalfTransferAfterInterruptedCommand`.

**Cost.** A member is refused for the rest of the command, and after a failure until the repeat. The feed and the agent take a snapshot of each member instead of one change.

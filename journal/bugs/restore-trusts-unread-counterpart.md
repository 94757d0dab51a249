# A restore takes an unread part for a read

**Found by** a model that tested the search for partial transactions and the backups' links.

**Symptom.** `backup restore` of payers undid some debits without their credits, and named no transaction.

**Cause.** A counterpart without a part counted as one who had only read. The agent follows each partition separately, so it may not have read that part yet.

**Fix.** The absence of a part is evidence only up to the agent's restore point.

**Tests.** `RestoreConsistencyTest.namesCounterpartWhosePartitionLags`.

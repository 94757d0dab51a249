# A customer whose creation a recovery has lost can be neither restored nor erased

**Found by** two models that tested recoveries beside a backup agent.

**Symptom.** `backup export` returned the customer's records, while `backup restore` and `customer erase` failed with `customer_not_found`.

**Cause.** Both need a header on the nodes, and the recovery had none.

**Fix.** In a jurisdiction that was ever recovered, the erasure or restore of an unknown id first asks the agents, and is refused as retryable meanwhile. If one has a history, the leader marks the
customer as `lost`, with its holds, and the client's retry takes the existing path. The queries are optional fields of the agents' polls.

Marking all such customers during the recovery was rejected by reasoning: applications could then no longer create those ids again. So was accepting the erasure of any unknown id, which would report a typing error as `done`.

**Cost.** Such a request takes one more poll of the agents, and fails as `moving` while one is down.

**Tests.** `BackupHistoryTest.erasesCustomerWhoseCreationRecoveryHasLost`, and two tests of `LostHistoryIT`, which fail without the fix.

# A recovery serves half of a transfer until its search ends

**Found by** a model that tested the known issues of 0.4.0.

**Symptom.** Payees withdrew credits whose debits were lost, seconds before `region recover` quarantined them.

**Cause.** The command searched as a client, after every group served.

**Fix.** Each shard refuses applications from the start of the incarnation until the command ends the search. See [the design](../transaction-search.md), also for the cost in availability.

**Tests.** `PartialTransactionTest.refusesHalfTransferBeforeSearch`; `TransactionSearchTest`, for restarts, empty and copied disks, and simultaneous recoveries.

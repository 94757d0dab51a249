# After a recovery, an agent erases the only records of a purged customer

**Found by** a model that tested the backups.

**Symptom.** A recovery lost the creation of a customer who had been purged once. The agent then zeroed its history, and `backup export` failed as `customer_not_found`.

**Cause.** `ForgottenCustomers` took every generation above 0 for an arrival from abroad. A purge raises it too.

**Fix.** It uses `Moves.getArrivalGeneration`.

**Test.** `BackupHistoryTest.keepsPurgedCustomerWhoseCreationRecoveryHasLost` fails without the fix.

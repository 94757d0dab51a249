# The purge of a customer whose creation a recovery has lost says that it does not exist

**Found by** a model that read the fix for [erasures and restores of such customers](forgotten-customer-stays-in-backup.md).

**Symptom.** The purge failed with "the customer does not exist", while the backup had the values that it was to erase.

**Cause.** Only an erasure and a restore asked the agents about an unknown id.

**Fix.** A purge asks too. The customer becomes `lost`, and the refusal names the restore or the erasure that must come first.

**Test.** `BackupHistoryTest.purgeReportsCustomerWhoseCreationRecoveryHasLostAsLost` fails without the fix.

# The search misses a part that has moved abroad

**Found by** a model that tested the known issues of 0.4.0.

**Symptom.** After a recovery from copies, the payer had its old balance, and the payee kept the credit in another jurisdiction.

**Cause.** The search visited only residents, and skipped the links of earlier stays.

**Fix.** It also lists the customers who may have left, and reads their links across the border. It checks the links of all stays, and an inquiry finds them too.
A customer whose links cannot be read or may have expired is reported, and so is an erased one. Disks whose ages differ by more than 20 hours are refused without an option.

**Tests.** `LostMovesIT.servesNoHalfTransferToDepartedCustomer`, `TransactionSearchTest.quarantinesCounterpartOfDepartedDecider` and `SearchPlannerTest`.

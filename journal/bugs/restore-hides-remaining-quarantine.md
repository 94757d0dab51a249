# `backup restore` reported success for a customer who stayed quarantined

**Found by** a model that tested the restore of groups.

**Symptom.** The repeat of an interrupted command printed `restored` and exited with 0, but the customer was still refused as `partial_transaction`.

**Cause.** A restore keeps that reason beside `unfinished_restore`, because a resolve may have added it for a part that the records lack. The command did not look.

**Fix.** After it has replaced all records of a customer, the command reads it, and fails with the quarantine's reason and its remedy.

**Rejected.** Dropping the reason in the first part would serve half of a transaction after such a resolve.

**Test.** `GroupRestoreIT.repeatReportsCustomerWhoStaysQuarantined`.

**Cost.** One read per such customer.

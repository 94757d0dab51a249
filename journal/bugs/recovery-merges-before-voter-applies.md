# A recovery merged a voter's store before that voter had applied its log

**Found by** the model that fixed [the store behind its log](store-behind-log.md), by reading the code.

**Symptom.** `region recover` ran on three copies, of which two had stores older than their logs. The third had every write, in a
long log. The leader reconciled a customer from an old state, so the replicas had different records at one sequence number. The
first test, with 20 entries, passed: the voter applied them in time. With 400 it failed.

**Cause.** A leader with an incomplete store merges every voter once, and did not check that the voter had applied anything.

**Fix.** A list reply says whether its sender has processed all three logs. The leader repeats the merge of a voter until it has.

**Test.** `StoreBehindLogTest.recoveryFromCopiesTakesEachCustomerFromCompleteStore`.

**Cost.** A new field in list replies. A recovery waits until its slowest voter has caught up.

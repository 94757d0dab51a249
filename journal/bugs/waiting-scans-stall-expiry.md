# Waiting scans slowed down the expiry for which they waited

**Found by** a model that ran stress tests, on real processes.

**Symptom.** When 150,000 records expired together, 400 scanning connections got no answer for 43 to 51 s, instead of 6 s for one.

**Cause.** Each commit woke all scans of the customer, and each read the same 64 expired records again.

**Fix.** A scan that has found a whole batch expired reads nothing while the deletion that another scan has found is pending. On a busy
machine, one run took 7.5 s with the fix and one more than 60 s without it.

**Test.** `RetentionBystanderTest.waitingScansDoNotRepeatEachOthersReads`.

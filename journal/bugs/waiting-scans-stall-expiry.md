# Waiting scans slowed down the expiry for which they waited

**Found by** a model that ran stress tests, on real processes.

**Symptom.** When 150,000 records expired together, 400 scanning connections got no answer for 43 to 51 s, instead of 6 s for one.

**Cause.** Each commit woke all scans of the customer, and each read the same 64 expired records again.

**Fix.** A scan that has found a whole batch expired reads nothing while the deletion that another scan has found is pending. On a busy
machine, one run took 7.5 s with the fix and one more than 60 s without it.

**Test.** `RetentionBystanderTest.waitingScansDoNotRepeatEachOthersReads`.

## A regression

**Found by** a model that reran the stress test. After [the fix of starving scans](waiting-read-sees-expired-record.md), no scan succeeded for more than 60 s, with 841 elections.

**Cause.** That fix let every scan delete 512 records by one change. A lookup of a pending key parses the whole change, so each arriving scan parsed 512 times 1,024 mutations.
All four thread dumps of a busy shard were in `Proposals.findMutation`.

**Fix.** A change has 64 deletions again. Only a scan that has already met a whole batch proposes more: up to eight changes in one step, and one such scan per customer and commit.
The changes share one clock reading, since a later one would advance the scan's cutoff beyond the keys that it has found. The stress test then took 5.1 s, with 35 elections including those of the start.

**Cost.** A scan that meets more than 64 expired records waits for at least two commits.

**Test.** `ExpiryWorkTest` counts 61,055 visited elements per arriving scan without the fix, and 7,527 with it.

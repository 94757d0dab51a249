# The runbook promised reads across customers on full disks

**Found by** a model that tested full disks.

**Symptom.** Transactions across customers that only read were refused with `unavailable`, although the runbook said that reads continue.

**Cause.** Their parts store locks in the log, so they are admitted like writes.

**Fix.** Only the runbook changed: reads of one customer continue, and such transactions are refused. It has no test of its own.

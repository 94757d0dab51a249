# A restore drops a readable decision behind 8 MiB of results

**Open.** Found by a model that tested the fix that keeps a damaged customer's decisions in its restore.

**Symptom.** The payee had 36,000 keys, one intact decision and a damaged document. After its restore, the payer's committed debit was aborted, and the payer was quarantined.

**Cause.** `SalvagedDecisions` scans in descending order, and the results use up its budget before it reaches the decisions.

**Attempt.** None, for lack of time. `salvageSlice` ascends from a given key, but it throws for damage without known bounds, so it cannot simply replace that scan.

**Test.** `DamagedDeciderTest.restoreKeepsReadableDecisionBehindManyResults` is expected to fail.

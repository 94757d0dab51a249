# A repeated `region recover` omitted the uncertain erasures

**Found by** a model that tested the fixes of recovery.

**Symptom.** The command was killed, the nodes finished the recovery, and the repetition printed an empty `uncertain_erasures`.
A customer whose erasure had an unknown outcome in the given audit logs was served again.

**Cause.** `RegionRecovery.readLastRecovery` used only the nodes' statuses. This list comes from the operator's files.

**Fix.** It takes the list from those files too. A repetition still has no `newest_write_at`, and 0 `repeated_erasures`.

**Test.** `RepairIT.reportsAndRecordsRecoveryWhoseCommandWasInterrupted`.

**Cost.** None.

# A recovery served a purged value

**Found by** a model that tested the disclosed limits.

**Symptom.** After a recovery from copies that preceded a purge, a read returned the deleted value, although the command had the receipt.

**Cause.** `RecoveryEvidence` skipped purges.

**Fix.** The order carries each customer's newest purge. A resident whose restored header precedes its commit is quarantined as `unproven_copy`, and the command names the purge.

**Rejected.** Repeating the purge: the deletion is lost too, and no file names its key. A reason of its own: the Java client of 0.4.0 cannot decode a listing with a new reason.

**Tests.** `HoldAndPurgeRecoveryTest.quarantinesCustomerOnlyIfCopiesPrecedePurge` and `LostHistoryIT.servesNoPurgedValue`.

**Cost.** An optional field in the order. A purge that was unfinished at the loss quarantines its customer too.

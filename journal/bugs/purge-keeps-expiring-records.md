# A purge kept records that were expiring together

**Found by** a model that tested retention, on real processes.

**Symptom.** A purge that began while the sweeper deleted 32,000 records left most of their values in all stores.

**Cause.** The deleted timers interrupted the scan for a due one, and `RecordExpirer.hasDueTimer` took that for "none".

**Fix.** Only a complete scan proves that no timer is due. The other callers of `scanPrefix` in `core` already repeat an interrupted scan.

**Test.** `OverdueRecordTest.purgeErasesRecordsThatAreExpiringTogether`.

# A value above 256 KiB never expired

**Found by** a model that tested retention, on real processes.

**Symptom.** After a checkpoint and its deadline, the record satisfied conditions, blocked reads and scans, and survived a purge.

**Cause.** A lookup without the value answered from the metadata of the record's extent, which has no expiry time. So the sweeper deleted
the timer as stale.

**Fix.** The lookup reads the start of the block. Unless that shows a record without a deadline, it reads and verifies the whole block: an
unverified deadline could delete a record early. Records whose timers are lost are deleted by the first request or export that meets them,
by `TimerRepair` before a purge commits, and otherwise once the scrubber's comparison reaches them, within a pass of 20 hours.

**Cost.** A condition, an overwrite or the expiry of a large record with a deadline reads its value. A purge reads the customer once more,
at the leader. Neither was measured.

**Tests.** `LargeValueReadTest.readsTheDeadlineOfARecordWithoutChargingItsValue`, and `sweeperDeletesLargeRecordAfterCheckpoint` and
`deletesRecordWithoutTimer` of `OverdueRecordTest`.

# An agent skips the unread writes of a quarantined customer

**Found by** a model that tested the backups.

**Symptom.** An agent was down while a customer was written, and then quarantined by an interrupted `backup restore`. Its export and the repeated restore succeeded with a balance of 100 in place of 200.

**Cause.** `PageWriter` sent only a postponed snapshot for a quarantined customer, and omitted the changes before the quarantine. The commands accepted the last state of an ended
history for every later time.

**Fix.** A backup gets the journal up to the quarantine, and an ended chain is exact up to its last write. The commands refuse a later time if the header has another version than
that state (`BackupStates`). This also covers a customer who is damaged on every replica, and the histories that release 0.4.0 has ended early.

**Tests.** `BackupHistoryTest.storesWritesThatPrecedeQuarantine` fails without the fix. `reportsUnreadWritesOfCustomerWhoIsDamagedOnEveryReplica` and `BackupChecker` check the refusal.

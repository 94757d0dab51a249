# A backup cannot read lost writes that fast clocks have dated after the recovery

**Found by** a model that tested the disclosed limits of backups.

**Symptom.** The clocks were 2 minutes fast, were corrected, and a recovery lost a write of that period. Its time was first outside the backup, and later gave the state of the new history.

**Cause.** Both histories use the same times. The restore point falls with the recovery, and the newest chain that has a time wins.

**Fix.** `backup export --before-recovery` reads only the chains of earlier incarnations, at any time after the earliest one. No rule can choose without that option, since the same time is also a correct wall time of the new history.
`backup restore` lacks it, because its audit orders the parts of all incarnations by time.

**Tests.** `BackupCoverageTest.hasLostWriteThatWrongClocksDatedAfterRecovery` failed before, and now sets that option, also after the clocks have passed the time. `LostMovesIT` runs the command.

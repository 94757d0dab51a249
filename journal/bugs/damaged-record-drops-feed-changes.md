# One damaged record makes the feed skip changes

**Found by** a model that tested the feed.

**Symptom.** One flipped bit in a journal record of one replica made a reader miss 199 of 300 changes, without an error or a snapshot. A backup lacked them too,
and `backup verify` passed.

**Cause.** `PageWriter.writeChanges` advanced the window during the scan of the journal, and added the events afterwards. When the scan, or the lookup of a stored
result, found damage, the page left with the new position and without the events. The simulator missed it, because a trial read there finds the damage first.

**Fix.** The window passes a change only once the page has its event.

**Stored state.** Nothing in a repository shows the skipped changes. So after the last page that a node or an agent of release 0.4.0 has handled, the agent takes a new snapshot of each
customer (`SnapshotRenewal`), in the pauses between its windows. It keeps the old history, and reports its times as unproven. That costs up to one more copy of the records until the
retention has passed. A comparison would need no space, but cannot prove the earlier times either. `BackupHistoryTest.renewsSnapshotsAfterPreviousRelease` fails without the pass.

**Tests.** `FeedTest.sendsChangesThatPrecedeDamagedJournalRecord` and `BackupTest.storesChangeWhoseResultIsDamagedOnOneReplica` fail without the fix. A first version of
the former passed without it, so it now has four rounds: the simulated consumer discards some pages.

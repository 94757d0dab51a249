# A recovery serves a move's copy from before a thaw

**Found by** the simulator's seeds with transfers beside recoveries, which a model wrote.

**Symptom.** The destination of a move had a complete copy. The source's leader died before the commit, so its successor served the customer again, who received a transfer, and copied it once more.
The destination was then recovered from disks with the first copy. It served the customer without the credit and listed nothing, and the source's agent erased its backup.

**Cause.** Both copies have the move's attempt, so the first passed as the committed one. The transfer's other links are in the source, which the destination's search does not visit.

**Fix.** The source's summary already has the version at the commit. A prepared copy with a lower one is quarantined as `unproven_copy`. The move then stays `erasing`, so `backup export --departed` has the later state if it was unfinished.
No format changes. A recovery of the source keeps a departed customer's version, so the fix holds after one whose disks have the write.

**Test.** `ThawedMoveRecoveryTest` failed before. Without a write after the thaw, it requires that the customer is served.

## After a recovery of the source

**Found by** a model that reviewed the fix.

**Symptom.** The source was first recovered from disks on which the customer preceded the write, while the payer's were later. The destination was then recovered from the first copy, and the served balances added up to 90 of 100.

**Cause.** No jurisdiction had the version at the commit any more.

**Fix.** A destination whose complete copy is changed by the same move stores the newest copy's version (`Placement.recopied_version`), and reports it in the inventory. A recovery that finds the departure
raises the tombstone's version to it.

**Failed attempt.** The destination's present version needs no new field. But a leader's first change skips versions, so it quarantined a copy without any later write (`quarantinesCopyAfterRecoveryOfSource`).

**Test.** `servesNoHalfTransferIfSourceHasLostWriteAfterThaw` failed before.

**Cost.** A field of level 2 in the placement of a customer whose move has thawed.

## Open

A move before `upgrade finalize` has no such field, so it keeps the bug (`servesNoHalfTransferIfMoveHasThawedBeforeFinalize`). A leader of 0.4.0 does not record the version, and no stored format may change while a rollback is possible.
The only attempt without a new field is the failed one above.

# A recovery serves a move's copy from before a thaw

**Found by** the simulator's seeds with transfers beside recoveries, which a model wrote.

**Symptom.** The destination of a move had a complete copy. The source's leader died before the commit, so its successor served the customer again, who received a transfer, and copied it once more.
The destination was then recovered from disks with the first copy. It served the customer without the credit and listed nothing, and the source's agent erased its backup.

**Cause.** Both copies have the move's attempt, so the first passed as the committed one. The transfer's other links are in the source, which the destination's search does not visit.

**Fix.** The source's summary already has the version at the commit. A prepared copy with a lower one is quarantined as `unproven_copy`. The move then stays `erasing`, so `backup export --departed` has the later state if it was unfinished.
No format changes. A recovery of the source keeps a departed customer's version, so the fix holds after one whose disks have the write.

**Test.** `ThawedMoveRecoveryTest` failed before. Without a write after the thaw, it requires that the customer is served.

**Open.** A model that reviewed the fix reproduced this rest: the source is first recovered from disks on which the customer precedes the write, while the payer's are later. The destination is then recovered from the first copy.
No jurisdiction has the version at the commit any more, and the served balances add up to 90 of 100. `servesNoHalfTransferIfSourceHasLostWriteAfterThaw` is expected to fail.

No fix was tried. One could quarantine every prepared copy whose move a recovery of the source has reconstructed, or store the destination's version in such a move.
The first quarantines correct copies too, which the simulator's check rejects. The second needs a gated field.

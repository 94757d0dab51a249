# An erasure ignored the lost disks of a forgotten destination

**Found by** a model that tested the fixes of recovery, on real processes.

**Symptom.** Both ends of a move were recovered from earlier copies. A later erasure was `done` while an unretired disk of the destination had the records.
The same held for a customer who was listed as lost in an earlier home.

**Cause.** No header showed the move, so no claim was sent and no move connected the erasure to the destination's holders.

**Fix.** Any customer that a recovery keeps may have moved in the lost time. So each inventory reply says whether its group is reconciling or has an
unretired holder that a recovery has lost. The reconciliation stores those jurisdictions in `Placement.lost_disk_jurisdictions`. A committed move or
erasure sends each a `RetirementQuery`, and finishes once all have answered. It skips its own destination, whose holders delay the next move.

| Rejected by reasoning | Why |
|---|---|
| Wait only for the moves that a given receipt shows | Receipts are optional. |
| Record an aborted move to the other jurisdiction for each customer | That would store every digest abroad. |
| Ask all jurisdictions after any recovery | An erasure would need all of them although none has lost a disk. |

**Tests.** The five tests of `LostArrivalRecoveryTest` that use `moveAndLoseBothEnds`. The repeated move is a control.

`moveAndLoseArrivalWithDisk` had restored the copy over the disk that it then called lost, so its two tests waited for a disk without the records. It now
keeps that disk's contents, and checks them after the recovery.

**Cost.** Two border messages and one header field. After such a recovery, the first move or erasure of every kept customer needs an answer from the
other jurisdiction, also of those who were never there.

# An erasure was done while an added node's disk held the customer

**Found by.** A model that tested recovery on real processes. The random runs found the variant with a lost disk.

**Symptom.** After a recovery from copies that predate `node add`, the receipt named three disks, and a fourth had the contents.

**Cause.** The recovered holder sets were those of the copies, plus the disks of the voters.

**Fix.** The command [needs the added node](added-nodes-serve-after-recovery.md), and its disk becomes a holder as a participant.
That was not enough: if the node starts with an empty disk, no surviving state has the id of its former one, and 8 of 147 random
runs had a receipt that omitted a disk. So each restarted group also lists every known disk on which no node runs, and a placeholder
for each node of which no disk is known (`LostDisks`). Erasures wait until an operator retires those.

A later run (1 of 145) restored the copy of a drained node beside an intact log that had its release. A release is final, so
erasures did not wait for that disk. A participant that has left the map now becomes a holder under a new replica id.

**Test.** `RecoveryAfterNodeChangeTest.moveWaitsForLostDiskOfNodeThatWasAddedAfterCopies`,
`moveWaitsForRestoredDiskThatWasReleased`, and the `RECEIPT` check.

**Cost.** The operator must also retire the placeholder of a node that never held data.
A known node can also have had [a later disk](recovery-forgets-replacement-disk.md).

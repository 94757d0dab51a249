# A move was done while a disk from after the copies held the customer (partly open)

**Found by** a model that fixed the [same bug for added nodes](bug-recovery-forgets-added-disk.md).

**Symptom.** A node got a new disk after the copies, and started for `region recover` without it. Moves and erasures were `done`, and
their receipts omitted that disk.

**Cause.** No surviving holder set named the disk, and the node got no placeholder, since an earlier disk was known.

**Fix.** A witness's reply lists the reporter's disks, and each shard passes them on in its status. `LostDisks` adds those on which no node
runs. A node that has lost state, and whose witnesses have named no disk within about 10 s, gets a placeholder.
Asking in the survey of incarnations was rejected: with several nodes per region, that does not reach the witnesses.

**Tests.** `RecoveryAfterNodeChangeTest.moveWaitsForLostReplacementDisk*` and `nodeGetsNoPlaceholderIfItsWitnessesAnswerLate`.
The first version of the test failed with the fix too: its
helper retired the lost disk when it installed an empty one.

**Cost.** 8 bytes per disk in each reply. The operator must retire again the disks that were retired in the lost time.

**Open.** The disk stays unknown in a deployment of one jurisdiction, and if the witnesses that answer never saw it or were restored too
(`moveWaitsForLostReplacementDiskThatNoWitnessHasSeen`, expected to fail). The surviving state is then the same as without that disk.
The only remedy is a placeholder for every node in every recovery. We did not take it: after a plain restore, no erasure would finish until
an operator had attested the destruction of disks that never existed.

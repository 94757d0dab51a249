# A move was done while a disk from after the copies held the customer

**Found by** a model that fixed the [same bug for added nodes](recovery-forgets-added-disk.md).

**Symptom.** A node got a new disk after the copies, and started for `region recover` without it. Moves and erasures were `done`, and
their receipts omitted that disk.

**Cause.** No surviving holder set named the disk, and the node got no placeholder, since an earlier disk was known.

**Fix.** A witness's reply lists the reporter's disks, and each shard passes them on in its status. `LostDisks` adds those on which no node
runs. The command waits about 10 s for the witnesses.
Asking in the survey of incarnations was rejected: with several nodes per region, that does not reach the witnesses.

**Tests.** `RecoveryAfterNodeChangeTest.moveWaitsForLostReplacementDisk*` and `nodeGetsNoPlaceholderBesideIntactRegion`; `RecoveryWitnessTest` checks the wait.
The first version of the test failed with the fix too: its
helper retired the lost disk when it installed an empty one.

**Cost.** 8 bytes per disk in each reply. The operator must retire again the disks that were retired in the lost time.

**Second fix.** The disk stayed unknown in a deployment of one jurisdiction, if its node was removed, and if the witnesses never saw it or were
restored too (`moveWaitsForLostReplacementDiskThatNoWitnessHasSeen`). The surviving state is then the same as without that disk, so only the operator can know.
We first rejected a placeholder for its cost, but a false receipt is worse. Every node without intact replicas now gets one, unless it is its
region's only node and another region is intact: that region has acknowledged each of its disks.

A placeholder that an earlier recovery had retired also counted for the next one. Each now gets an id that is not retired
(`placeholderOfEarlierRecoveryDoesNotCoverLaterDisk`).

After a restore of all regions, moves and erasures wait for one `disk retire` per node. `region recover` prints the commands.

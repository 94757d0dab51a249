# A repeated recovery forgot a lost disk

**Found by** a model that tested recovery with changes of nodes on real processes.

**Symptom.** A node that was added after the copies started with an empty disk. `region recover` was interrupted and repeated.
An erasure was then `done` while the node's former disk, which nobody had retired, held the customer.

**Cause.** A restart's first entry adds the current disks to the holder sets, and only the end of the reconciliation adds the lost
ones. In between, a second run knew a disk of the node, so it created no placeholder.

**Fix.** A run takes over the lost disks of all unfinished plans.

**Test.** `RecoveryAfterNodeChangeTest.repeatedRecoveryKeepsPlaceholderOfLostDisk`. Its first version cut the border links to hold
the window open, but the placeholder still reached a holder set.

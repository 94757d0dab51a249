# Erasures wait for a node whose disk has filled during its catch-up

**Found by** a model that tested the fix for [a full node that is behind](erasures-on-full-disks.md#a-full-node-that-was-behind-blocked-erasures).

**Symptom.** A node returned with 400 MiB free, and had to copy 480 MiB. Once it was full, the erasures of four small customers stayed `erasing`,
also after its restart, until it got space. They finished if the disk was full before the first copy.

**Cause.** `CopyReceiver` checks the capacity only at a customer's first chunk. `Spiller` writes the open import out, and unlike checkpoints, merges and the cleaner, does not
check that a step fits beside the reserve of purges. So it uses that reserve up and stalls the store's pipeline, which stops purges too.

**Fix.** None. The bug is open.

**Test.** `FullDiskErasureTest.erasureFinishesAfterCatchUpHasFilledFollowerDisk`, which is expected to fail.

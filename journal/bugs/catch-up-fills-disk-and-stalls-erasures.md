# Erasures wait for a node whose disk has filled during its catch-up

**Found by** a model that tested the fix for [a full node that is behind](erasures-on-full-disks.md#a-full-node-that-was-behind-blocked-erasures).

**Symptom.** A node returned with 400 MiB free, and had to copy 480 MiB. Once it was full, the erasures of four small customers stayed `erasing`
until it got space. A restart ended the wait in two of three runs. They finished if the disk was full before the first copy.

**Cause.** `CopyReceiver` checks the capacity only at a customer's first chunk. `Spiller` writes the open import out, and unlike checkpoints, merges and the cleaner, does not
check that a step fits beside the reserve of purges. So it uses that reserve up and stalls the store's pipeline, which stops purges too.

**Attempt.** The receiver checked `hasCapacity` at every chunk, and discarded the import without it. That passed the test below, and was not run on real nodes. It was not kept, for two reasons from the code.
A copy that fits on the disk but crosses the threshold of a full one would never complete, even if it frees the records that it replaces. And once the cleaner has reclaimed a discarded import, the node would
copy it again, so it would alternate between full and not full. A fix needs the size of every large copy in its first chunk, or a spill that waits without holding up a purge's commit. The bug is open.

**Test.** `FullDiskErasureTest.erasureFinishesAfterCatchUpHasFilledFollowerDisk`, which is expected to fail.

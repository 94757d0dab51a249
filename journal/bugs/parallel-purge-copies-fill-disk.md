# Parallel copies of purged customers fill a disk

**Found by** a model that tested the [space check of such copies](purge-fills-disks.md#a-replica-that-had-missed-the-purge).

**Symptom.** A node with 400 MiB free was stopped while six customers of 80 MiB were purged. After its restart its disk filled, and no copy completed.
No purge finished, and the loss of another region stopped all writes.

**Cause.** `CopyReceiver` compares each copy with the free space, but reserves none. A partition has four slots, so all six copies passed the check.

**Fix.** None yet.

**Test.** `PurgeSpaceTest.replicaThatMissedSeveralPurgesCopiesOnlyAsManyCustomersAsFit`.

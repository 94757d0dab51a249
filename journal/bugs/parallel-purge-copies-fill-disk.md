# Parallel copies of purged customers fill a disk

**Found by** a model that tested the [space check of such copies](purge-fills-disks.md#a-replica-that-had-missed-the-purge).

**Symptom.** A node with 400 MiB free was stopped while six customers of 80 MiB were purged. After its restart its disk filled, and no copy completed.
No purge finished, and the loss of another region stopped all writes.

**Cause.** `CopyReceiver` compares each copy with the free space, but reserves none. A partition has four slots, so all six copies passed the check.

**Fix.** Such a copy reserves its space in the node's `SpaceReservations`, as a rewrite does, until it is installed or discarded. The others ask again every 2 s.

**Cost.** The written part of an open copy counts twice, so further copies and purges can wait for it although they would fit.

**Limit.** With the fix, the disk filled in none of four runs on real nodes. Three finished all purges within 30 s. In the fourth, on an overloaded machine, five were still `erasing`
after 60 s, with 236 MiB free; that was not diagnosed. The cleaner tolerates some dead bytes on a disk that is not full, so a copy may wait until an operator adds space.

**Test.** `PurgeSpaceTest.replicaThatMissedSeveralPurgesCopiesOnlyAsManyCustomersAsFit`.

# The changes of a skipped customer exhausted the heap

**Found by** a model that tested the [fix for damaged customers](damaged-customer-stops-partition.md).

**Symptom.** A merge had skipped a damaged customer of 400 MB. While the replica copied it later, a region was down, and the customer
kept overwriting a record of 0.9 MB. The node exited with `OutOfMemoryError` on heaps of 192 and 256 MiB.

**Cause.** The [limit on held changes](held-changes-exhaust-heap.md) applied only during a merge, and this copy runs after it.

**Fix.** The limit also applies while the replica has detached changes. Outside a merge, a distrusted or reconciling replica is
exempt, since the entry that closes its gap may follow the refused ones.

**Test.** `DamagedPartitionTest.copyOfASkippedCustomerHoldsBoundedChanges`.

**Cost.** At the limit, the group's writes wait for the copy or for the third region, [as in a merge](merge-limit-stops-writes.md).

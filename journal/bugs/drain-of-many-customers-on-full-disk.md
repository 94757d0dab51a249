# The drain of a full node with many customers did not end

**Found by** a model that tested the fixes for full disks.

**Symptom.** A shard had 400,000 small customers and unsaved changes that did not fit. After its replicas had moved, the drain waited for the node to confirm their
erasure, and later erasures waited for it too. With 20,000 customers the drain ended.

**Cause.** A purge writes a descriptor of 64 bytes for each removed customer, but only 8 MiB were kept for purges. The purge stalled the pipeline, so the cleaner
could not reclaim the segments that it had emptied.

**Fix.** The space for purges grows by 64 bytes per entry of the index. The store preallocates it as spares, keeps them across a restart, and does not count them as capacity.

Cleaning between the steps of a purge was rejected without a trial. A partition's customers are spread over all segments, so 8 MiB of removals empty none of them enough.
A removed range in the manifest would need no space, but a new format.

**Test.** `SegmentStoreSpaceTest.removesManyCustomersOnFullDisk`. A temporary variant with 400 random sizes and schedules passed too.

**Cost.** Above 131,072 customers, a shard has another spare of 16 MiB per 262,144, which each open zeroes. Removed customers count too, since their entries stay in the index.
A store of an earlier release gets these spares only if its volume has room.

**On real processes,** with 400,000 customers on one shard and with the [release without a checkpoint](added-node-blocks-erasures.md), the drain of a full node
ended after 33 s, and later erasures finished.

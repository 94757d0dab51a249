# The limit on held changes stopped a group's writes

A model that checked the record of clients' requests found it.

A returning node merged a customer of 160 MB, who was re-homed meanwhile and wrote 11 MB. Then a second region failed. No customer
of the new home's group could write for 49 s.

The [limit on held changes](bug-held-changes-exhaust-heap.md) gave each group an eighth of the retained log, 2 to 8 MiB, even if
no other group held anything. Beyond it, the follower refused entries that the quorum needed.

The limit now applies to the sum over the shard, and is 16 to 64 MiB. A group keeps its eighth when others have used that up.

Accepting entries whenever the quorum needs them was rejected: the heap would again be unbounded, on a node whose exit stops every group.
Dropping held entries was rejected, because the follower has acknowledged them.

`CatchUpStreamTest.mergingFollowerCompletesQuorumWhileHeldChangesFitIntoMemory` shows it. Its first version failed with the fix too,
because its setup had already put about 310 entries into the new home's log, which exceeded the limit.

Cost: a merging shard may hold more entries in memory, and its checkpoints copy them.

**Still open:** beyond the shard's limit, the group's writes wait for the merge or for the failed region. A fix must keep held
entries on disk only, but a group reads its log only from memory.
`CatchUpStreamTest.mergingFollowerCompletesQuorumWhenHeldChangesExceedMemory` is expected to fail.

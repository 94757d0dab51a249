# The limit on held changes stopped a group's writes

A model that checked the record of clients' requests found it.

A returning node merged a customer of 160 MB, who was re-homed meanwhile and wrote 11 MB. Then a second region failed. No customer
of the new home's group could write for 49 s.

The [limit on held changes](held-changes-exhaust-heap.md) gave each group an eighth of the retained log, 2 to 8 MiB, even if
no other group held anything. Beyond it, the follower refused entries that the quorum needed.

The limit now applies to the sum over the shard, and is 16 to 64 MiB. A group keeps its eighth when others have used that up.

Accepting entries whenever the quorum needs them was rejected: the heap would again be unbounded, on a node whose exit stops every group.
Dropping held entries was rejected, because the follower has acknowledged them.

`CatchUpStreamTest.mergingFollowerCompletesQuorumWhileHeldChangesFitIntoMemory` shows it. Its first version failed with the fix too,
because its setup had already put about 310 entries into the new home's log, which exceeded the limit.

Cost: a merging shard may hold more entries in memory, and its checkpoints copy them.

## Beyond the shard's limit

The group's writes still stopped once 16 to 64 MiB, of any customer, had followed the first held change.

At the limit, a follower now detaches the held changes from the log, so other customers' entries no longer count. Checkpoints log
them again as entries of index 0. It drops the contents of those that two other regions have logged *and applied*, which leaves
them as durable as if it had lagged. An acknowledgement alone was rejected: two merging followers could each drop what the other holds.

Rejected on paper: paging the log to a file, and storing held changes as records. Each needed another path for erasure, and a
checkpoint or a restart would still have loaded them. Discarding detached changes in a recovery was rejected, because it loses writes that survived.

The first version slowed catch-up. The limit had also freed the link for the copy, and with a writer at half of the link's rate the
copy did not end in 200 s. So dropping is suspended once the changed keys have taken more chunks than the scan, unless a quorum needs the follower.

In `CatchUpStreamTest`, `mergingFollowerCompletesQuorumWhenHeldChangesExceedMemory` and `otherCustomersWriteBeyondTheLimitBehindAHeldChange`
show it. Two more tests cover a restart and a recovery with detached changes.

Cost: entries of index 0 in log format 5, and new fields in claims and list replies.

**A limit that stays:** if the copied customers themselves write more than the limit while a second region is down, their group's writes wait
for the copy or for that region. Only the leader and this follower have those changes, so a fix must keep them on disk only.
That would need another erasure path, for back pressure under two faults. `CatchUpStreamTest.writesBeyondTheLimitResumeAfterTheCopyWhileARegionIsDown`
checks that no acknowledged write is lost, and that writes resume after the copy.

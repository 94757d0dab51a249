# A re-home during a catch-up exhausted the heap

A model that tested replication found it.

A returning node copied a customer of 600 MB, who was re-homed meanwhile and kept writing. The node ended with
`OutOfMemoryError` in 3 of 10 runs.

The changes in the new home's log followed a gap, so they were held, and with them the rest of that log. One limit counted only
applied entries, and the other only uncommitted ones.

While its partition merges, a follower now refuses contents for a group whose committed but unapplied entries exceed an eighth
of the retained log. The leader sends them again later.

Adding those bytes to the shard's backlog limit was rejected, because it could block the log that fills the gap. For the same
reason, the limit applies only during a merge, which needs no log to finish. Changes that are held behind another log's backlog
are bounded only by the time that the backlog takes.

`CatchUpStreamTest.rehomeDuringTheCopyHoldsBoundedChanges` shows it.

Cost: if a quorum needs that follower, the group's writes wait for the merge.

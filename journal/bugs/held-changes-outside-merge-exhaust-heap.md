# Held changes outside a merge, and many rewrites, exhausted the heap

Models that tested replication and retention found it.

A follower ended with `OutOfMemoryError` after re-homes or purges behind a slow link, while other customers of the group wrote. So did a node that had missed
170 purges of 4 MiB each, and once a leader during the purge of 700 MiB.

A held change keeps all later entries of its log in memory. The limit on those applied only during a merge, and only to followers. Separately, the first batch
of each rewrite ignored the limit on unsaved changes, although it ends with a whole record.

Every replica now detaches its held changes at the limit, except during a `region recover`. A follower that is still at the limit refuses further contents,
also while it is untrusted. The first batch of a rewrite waits for checkpoints like the others. On a full disk it runs up to the limit for writes.

That did not save the node with 170 missed purges. Two heap dumps had 260 MiB and more of records in the queue of the store's spiller. They were copies from
peers, since the start of a purge stores a result and is therefore scrubbed too. The store had written them and no longer counted them, but the queue still
referred to them. A flush now releases them. The first batch of a copy also waits while the shard is backlogged, and a holder that is asked for the statement
of a purge requests no copy for that. `SegmentStoreMemoryTest.writtenImportsLeaveTheHeap` and two more tests of `PurgeReplicationTest` show these.

`PurgeReplicationTest` shows the rest in `followerRetainsFewEntriesWhileItCopiesAPurgedCustomer`, `leaderRetainsFewEntriesWhileItRewritesACustomer` and
`simultaneousRewritesAddBoundedUnsavedChanges`.

Cost: a replica with detached changes is not caught up, and serves no listing or feed of that partition, until the copy or the rewrite ends. The purge of a small
customer waits while checkpoints lag.

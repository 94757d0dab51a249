# A purge that did not fit stopped the jurisdiction's writes

A model that followed leads in the code found it.

The purge of 400 MiB, with 330 MiB free, filled all three volumes. The customer could be neither read nor erased, and the purge could not be aborted.

The leader committed a purge without regard to the customer's size. Heartbeats now report each shard's space for rewrites, in an optional field. The commit
waits until every replica has reported 1.25 times the size of the customer's live records. Each replica also reserves that space before it starts its rewrite.

`PurgeAndHoldTest.purgeThatDoesNotFitWaitsBeforeItsCommit` and `PurgeSpaceTest.returningReplicaStartsNoRewriteThatWouldFillItsDisk` show it.

Cost: one replica without the space delays the commit.

Not covered: if the space is gone after the commit, that replica holds the customer until there is space. If all do, an erasure cannot overtake the purge
(`erasureOvertakesRewritesOfAllReplicasThatWaitForSpace`). No fix of that was built: the leader holds the commit of the purge, so it has no applied header
from which to propose the erasure, or to check a legal hold. Nor was one built for the repeated logging of the later changes (`replicaThatWaitsForSpaceLogsLaterChangesOnce`). They exist only in the log that a checkpoint truncates,
and a marker in their place would force a copy that needs the same space.

## A replica that had missed the purge

It copied the customer from a peer, beside its old records, even if that filled its disk. The first chunk of such a copy now has the space that it needs, in the optional
field `purged_space_bytes`. A replica without that space drops the copy, and asks again every 2 s. Its partition's catch-up and the purge wait meanwhile, and its other partitions accept writes.
The copy [reserves that space](parallel-purge-copies-fill-disk.md). A sender of 0.4.0 states none. `replicaThatMissedThePurgeStartsNoCopyThatWouldFillItsDisk` shows it.

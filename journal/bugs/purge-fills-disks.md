# A purge that did not fit stopped the jurisdiction's writes

A model that followed leads in the code found it.

The purge of 400 MiB, with 330 MiB free, filled all three volumes. The customer could be neither read nor erased, and the purge could not be aborted.

The leader committed a purge without regard to the customer's size. Heartbeats now report each shard's space for rewrites, in an optional field. The commit
waits until every replica has reported 1.25 times the size of the customer's live records. Each replica also reserves that space before it starts its rewrite.

`PurgeAndHoldTest.purgeThatDoesNotFitWaitsBeforeItsCommit` and `PurgeSpaceTest.returningReplicaStartsNoRewriteThatWouldFillItsDisk` show it.

Cost: one replica without the space delays the commit.

Not covered: if the space is gone after the commit, that replica holds the customer until there is space. If all do, an erasure cannot overtake the purge
(`erasureOvertakesRewritesOfAllReplicasThatWaitForSpace`). A replica that was down at the start of the purge copies the customer, which reserves no space
(`replicaThatMissedThePurgeStartsNoCopyThatWouldFillItsDisk`).

# The invariant `MERGE` rejected a correct recovery

**Symptom.** Two replicas had lost their stores and kept their logs. During `region recover`, one of them adopted a base without having the customer.

**Cause.** The checker was wrong. The other of the two had the newest log, so it became the group's first leader, and its follower merged it before it had merged the
intact replica. The product must allow that: a leader merges only after it has a quorum, and a follower without a store votes only after a merge.
The reconciliation then logs the sequence number of every customer, so the follower finds a gap and copies the customer. The group serves nothing until then, and
the leader's merged copy is durable first.

**Fix.** The checker notes which customers the first leader lacks. It checks those at the first tick after the replica has applied the end of the reconciliation, also across restarts,
and all others at once, as before. A first version waited for the replica's next base, which may never come.

**Tests.** `SurvivorRebuildTest.keepsLogsOfTwoReplicasWhoseStoresAreLost` now also reads from both repaired replicas without the intact one. `MergeCheckerTest`
makes both checks fail. A planted bug that omitted the sequence numbers did not, since a later merge also repaired the follower.

**Also found.** `StoppedClockTest` could not tell a request that was refused for its old id from one that waited for a quorum. It now rejects the former.

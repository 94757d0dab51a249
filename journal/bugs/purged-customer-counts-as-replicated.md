# A replica counted as caught up without a purged customer's records

A model that tested replication found it.

A drain promoted a replica that lacked a purged customer, and erased the old one. The loss of one more disk then lost a payment. A restarted node took its group
back without the customer, whose reads failed for 40 s.

A purge scrubs the log entries of a resident. A lagging replica acknowledges them, and holds them until it has copied the customer. Before purges, a scrubbed
entry stood for contents that nobody needed, so no check counted it.

While a committed entry lacks its contents, a follower is now not caught up, which prevents its promotion and every handover to it. A rebuilt replica also
stays untrusted, except in a `region recover`, where only later entries may close the gap. A purge can also follow the promotion, so a replica that has left
the map now takes the confirmation only from its own region.

`PurgeReplicationTest` shows it in `returningReplicaLagsAndLeadsNoGroupUntilItHasThePurgedCustomer`, `rebuiltReplicaIsUntrustedUntilItHasThePurgedCustomer` and
`drainedReplicaStaysUntilItsSuccessorHasThePurgedCustomer`.

Cost: failbacks, drains and rebuilds wait for the copy. A drained replica stays while its successor is down.

If a new replica waits for the departing one's own node, and no other one of the region is reachable, the other regions still confirm. A first version asked a
dead successor for ever in that case, which a random seed showed. `DrainTest.drainedNodeReplacesItsDeadSuccessor` shows it.

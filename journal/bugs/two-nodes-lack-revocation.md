# An empty disk and an outdated node admitted a revoked user

**Found by** a model that examined leads from reading the code.

**Symptom.** One node was down during a revocation, a second then lost its disk, and the third stopped. The gateway of the
second accepted the user's write, and retried it while it waited for a leader.

**Cause.** The map of any peer ended the refusal of requests after a start, although an empty disk proves nothing.

**Fix.** A node needs the maps of two regions from nodes with a trusted replica, itself included, or the maps of all three
regions. Every quorum has two such nodes, so nothing that could be served waits. Waiting for the catalog was rejected,
because traffic must not depend on it. Nodes with intact disks in two regions that all missed the revocation still admit the
user until they reach one that has it; they cannot tell that case from an outage of the catalog.

**Tests.** `RevocationTest.aNodeOnAnEmptyDiskAndOneThatMissedARevocationRefuseCustomerRequests`.
`twoNodesWithIntactDisksServeWithoutTheThird` is its control.

**Cost.** The new field `MapOffer.has_trusted_replica`.

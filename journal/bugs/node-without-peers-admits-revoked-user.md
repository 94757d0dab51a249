# A node that started before its peers admitted a revoked user

**Found by** a model that tested roles and certificates on real processes.

**Symptom.** A node started on an empty disk while both peers were down. A revoked operator sent it an erasure, which
committed when the peers returned.

**Cause.** The first exchange of maps also ended when no peer had answered. The request then waited in the gateway, whose
client has the certificate of the node.

**Fix.** Until it has a peer's map and has closed the connections of revoked users, a node is not ready, and refuses all
requests of users on both ports, except those for status, metrics and the orders of `region recover`. It repeats the exchange
about three times a second. At first any peer that answered sufficed; see `two-nodes-lack-revocation.md`.

**Tests.** `RevocationTest.aNodeThatHasReachedNoPeerRefusesCustomerRequestsOnBothPorts`.

**Cost.** A request to such a node is `unavailable` at once, and no longer waits for the peers.

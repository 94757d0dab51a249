# A starting node admitted revoked users

**Found by** a model that tested roles and certificates on real processes.

**Symptom.** After `cert revoke`, a node was started on an empty disk. The revoked operator, who repeated an erasure at that
node, erased the customer.

**Cause.** The node opened its ports with the map of its installation, and fetched the current one afterwards. A node with an
intact disk that was down during the revocation had the same gap.

**Fix.** Every start exchanges maps with up to two nodes of each region before it admits a user on either port. It waits
until all have answered or failed, or for 1 s after the first answer. Waiting for the catalog was rejected: `region recover`
needs the ports while the catalog is down. If no node answers, this one is cut off, which the manual covers, or the others
are down and deliver their maps when they start.

**Cost.** A start admits users up to 1 s later if one peer is silent, and up to the handshake timeout of 10 s if all are.

**Tests.** `RevocationTest.aNodeOnAnEmptyDiskRefusesTheFirstRequestOfARevokedUser`.

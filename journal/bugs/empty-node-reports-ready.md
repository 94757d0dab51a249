# A node on an empty disk was briefly ready

**Found by** a model that tested replication and changes of nodes on real processes.

**Symptom.** An added node that had lost its disk answered `/readyz` with 200 and was listed as `up`, before it reported its
recovery.

**Cause.** Both judged only the open groups. Such a node opens none until it has the current map, and an empty list passed
every check.

**Fix.** A node is recovering and not ready while the map lists a replica that it has not opened. A node without groups is
ready only after it has received the map of a peer.

**Tests.** `ShardReportsTest.reportsANodeThatHasNotOpenedItsReplicasAsRecovering`,
`MembershipTest.aNewNodeIsNotReadyBeforeItHasTheMapsOfEnoughPeers`.

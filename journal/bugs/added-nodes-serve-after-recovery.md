# Nodes that were added after the copies kept serving

**Found by.** A model that tested recovery on real processes. Another one showed the reuse of node ids.

**Symptom.** Two added nodes were off during `region recover`. They later formed a quorum, and two homes each paid out one balance.

**Cause.** The command asked only the nodes of the restored map. The added nodes received the new map, which lacked them, and
only logged an error. The next added node also got the id of a lost one.

**Fix.** The command needs an answer from every node that the newest map of `cluster.json` or of any node has not removed, and
installs that map first. It refuses if another jurisdiction has a newer map with an unknown node, and returns only when the new
map is published. A node that still gets a newer map without itself stops, and stores its removal. Each incarnation has its own
range of node ids and replica ids. Adopting the foreign copy of the map was rejected: another jurisdiction could then add nodes.

**Test.** `RecoveryAfterNodeChangeTest.ordersNothingWhileAnotherJurisdictionKnowsAddedNode`,
`TopologyHolderTest.stopsForGoodOnNewerMapWithoutItsNode`, `MapEditsTest.nodeAddedAfterRecoveryGetsNoIdOfLostNode`.

**Cost.** A recovery also needs the nodes without replicas. Nodes that neither `cluster.json`, a running node nor another
jurisdiction knows cannot be awaited; they stop at their first contact with a recovered node.

# `--bootstrap` on some nodes founded their partitions again

**Found by** a model that tested the operator's tools.

**Symptom.** In a cluster of one jurisdiction with two nodes per region, the second nodes started with `--bootstrap` on empty volumes. Their customers were then not found.

**Cause.** A founder asked only the replicas of its partition and the witnesses abroad. Here all replicas were empty, and there was no witness.

**Fix.** Without another jurisdiction, the other nodes of a node's region are its witnesses. Each shard exchanges heartbeats with them until it has stored their disks, also in a cluster
that 0.4.0 has founded. A founder waits for their answers, and needs `founding-confirmed` if one knows an earlier disk of its node.

**Rejected.** Refusing beside any node that has state: the nodes of a new cluster start minutes apart.

**Test.** `PartialBootstrapIT`.

**Cost.** An optional field in heartbeat replies, and one connection per shard to each node of its region. A new cluster of one jurisdiction serves only once all its nodes have started.

**Added nodes.** A model that tested the fix showed that it misses nodes from `node add`. The first nodes' `cluster.json` does not list them, so they are no witnesses, and the founding
precedes the first exchange of maps. `node add` now deletes the marker `first-start` of the jurisdiction's nodes from the cluster directory, so a node that is installed from there founds nothing
(`HostIT.additionOfNodeEndsBootstrapFromTheClusterDirectory`). Rewriting their `cluster.json` was rejected, since nodes of 0.4.0 may run from those files.

**Older copies of the files.** They keep the marker. So in a cluster of one jurisdiction, every node exchanges maps with the oldest node of its region each second, and a node
that could found a partition admits no peer's link in its first 4 s. By then it has the newer map, whose added nodes are witnesses. `GrownClusterBootstrapIT` got 404 without this.
It costs a new cluster 4 s, and one handshake per second for each further node of a region.
At first the node admitted clients in those seconds, whose requests then failed (`DomicileBindingTest`). It now admits them afterwards.

**Limit.** If no added node runs or can reach the first ones in those seconds, their files and messages are those of a new cluster. Only a mandatory founding command could tell them apart.

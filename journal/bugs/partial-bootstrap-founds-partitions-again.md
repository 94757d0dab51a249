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

**Still open.** An older copy of the files keeps the marker. Waiting for an exchange of maps would cover it only while an added node runs, and is untried.

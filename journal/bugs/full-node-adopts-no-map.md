# A node without any free space adopted no map

**Found by** a model that followed the runbook.

**Symptom.** A node whose volume another file had filled refused a node that was added to its region, and kept the replicas
that a drain had moved away. The drain did not end.

**Cause.** A node uses a map only once it is durable, and `topology.json` was replaced through a new file.

**Fix.** `topology.json` is padded with spaces, and `topology.spare` is at least as large. Without free space, the node overwrites the
spare and exchanges the two, through a hard link. Deleting a reserve file was rejected without a trial: any other writer could take
the freed blocks, and a drain needs many maps.

**Test.** `TopologyHolderTest.adoptsMapsOnAFullDiskInItsExistingFiles`.

**Cost.** Two files, each of twice the topology's size plus 512 bytes per partition and jurisdiction. The format is unchanged.

**A second cause.** The node then closed its replicas, but the drain ended only with free space, because its purge waited behind a stalled
checkpoint, like those of [erasures](erasures-on-full-disks.md). `FullDiskCatalogTest.drainedNodeWithoutFreeSpaceIsReleased` tests that.

# A disk that was lost during the bootstrap blocked the remaining partitions

**Found by** the simulator: seed 339 at commit `66ef1ce2` with the change of `1f49d3b6`, and seed 60502 at `eae34b58`.
Seed 19609 there ends in the same state: a witness knows the replaced disk, and no node of the jurisdiction has a membership.

**Symptom.** A new jurisdiction had founded one of three partitions when one disk was replaced, or restored to its empty state. The other two
partitions were never founded, and `region recover` found no replica of them.

**Cause.** A bootstrap needs each of the three nodes to confirm that its witnesses remember no lost state. The other two nodes could not tell
this loss from a [repeated bootstrap](repeated-bootstrap.md).

**Fix.** A disk stores the confirmation in its lineage, and passes it to the other new disks. It takes its first state only after another replica
of each of its partitions has stored it. Two new disks with the confirmation found a partition whatever the third has lost.

Rejected on paper: trusting the witnesses of two nodes if those run on their first disks, which a repeated bootstrap of the witnesses
imitates. Also rejected: accepting a lost disk that the other two have met, since they can have met it as the last survivor.

**Tests.** In `BootstrapTest`: `jurisdictionFormsAfterTheDiskOfItsOnlyFounderIsReplaced` and `remainingPartitionsAreFounded*`.

**Cost.** A field in the lineage and in both bootstrap messages, and one more round of queries with a sync at the first start. A node joins
no partition while both other nodes of one of its partitions have yet to start.

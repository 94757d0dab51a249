# `node remove --dead` could take a partition's last quorum

**Found by.** Models that tested replication and suspected bugs on real processes.

**Symptom.** The removal was accepted while another region's replica was recovering, or had been replaced by a move's target that
died. The partition never served again.

**Cause.** The guard, which `region replace` shares, checked only that the node of each region's oldest listed replica reported.

**Fix.** Both other regions need a live replica that reports a trusted vote in all three groups, and some replica must report
that the partition serves. The second condition covers a dead incoming voter. If a disk is lost after the removal,
[`region recover` now works](recovery-needs-removed-node.md).

**Test.** `MapEditsTest.refusesRemovalBesideRunningReplicaThatDoesNotVote`.

**Cost.** The removal is also refused in the moment in which another region's groups change their voter.

# `status` counted a replica without a vote as redundancy

**Found by** a model that tested replication and changes of nodes on real processes.

**Symptom.** The target of a replica move died after some groups had made it their voter. `status` said that the jurisdiction
survives a region loss, and stopping one more node ended writes.

**Cause.** Any caught-up replica counted for its region, also the replaced source.

**Fix.** A leader reports the nodes of its voters, with both during a joint membership, and each of them must be caught up.

**Tests.** `ShardReportsTest.survivesNoRegionLossWhileAVoterIsDownBesideACaughtUpReplica`.

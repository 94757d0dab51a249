# A drain kept a partition with a damaged customer stopped

**Found by** a model that tested the [fix for damaged customers](damaged-customer-stops-partition.md).

**Symptom.** One region was down, another merged from a leader with a damaged customer, and a drain had started to move the
partition. After 63 s, 8 and 12 of 12 intact customers still could not write.

**Cause.** A merge skips a damaged customer only if a quorum needs the merging replica. That check counted every listed replica
on a healthy node, including the drain's learner. The same check selects a copy's priority, and lets a catch-up pause.

**Fix.** `ReplicaSet.hasQuorumWithout` applies Raft's quorum arithmetic to the group's membership. Comparing regions was rejected,
because it would count a learner in the region whose voter is down.

**Test.** `DamagedPartitionTest.acceptsWritesOfAnotherCustomerBesideALearner`.

**A lead that showed no outage.** We suspected that the check also counts full and distrusted voters. A full one reports itself as unhealthy, so it does not count.
A distrusted one does, which leaves the merge at its normal priority. Beside an empty disk the other customers still write
(`acceptsWritesOfAnotherCustomerBesideARecoveringVoter`), so we changed nothing.

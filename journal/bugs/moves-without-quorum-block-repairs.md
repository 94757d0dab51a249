# Replica moves without a quorum blocked the repair of other partitions

**Found by** a model that examined leads from reading the code.

**Symptom.** A dead node had four partitions, of which two had no quorum. The balancer gave both slots of the only target to
those two, so the others stayed at two replicas.

**Cause.** `Balancer.evacuateNodes` took the partitions in the order of their indexes.

**Fix.** It takes those that serve first. The others are not skipped, because `region recover` needs their replicas off
removed nodes. Once started, their moves still occupy slots until the quorum returns.

**Tests.** `BalancerTest.repairsServingPartitionsBeforeThoseWithoutQuorum`.

**Cost.** None.

# An edit directly after a recovery reused the numbers of a lost map

**Found by** a model that read a trace of the simulator. An earlier campaign had failed with "one version has two maps".

**Symptom.** A `node add` that waited for the catalog during `region recover` got the next version and node id after the restored map's.
A lost map can have had both, and nodes, clients and other jurisdictions ignore a map whose version they have.

**Cause.** Only the balancer moved the map into the new incarnation's ranges, up to a round after the catalog served again. It
took the incarnation from the start of its round, which can precede the recovery. The simulated operator made no edit in that time, which hid the bug.

**Fix.** Every read of the catalog shows the incarnation, because a recovery raises the catalog's version like a customer's. It now does so
for an empty catalog too. The balancer uses that, and an edit waits until the stored map is in the range. Letting the edit raise
the version itself was rejected: its base map can be older than the one that the recovery has installed on the nodes.

A write that was prepared before the loss needed [another fix](map-write-spans-recovery.md).

**Test.** `RecoveryAfterNodeChangeTest.editThatWaitsForRecoveryUsesNumbersOfNewIncarnation`. The simulated operator no longer waits.

**Cost.** Such an edit waits for one more round of the balancer.

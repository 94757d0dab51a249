# A rolled-back node voted before those who knew had answered

**Found by** models that tested the recovery and followed up leads, on real processes.

**Symptom.** After a block-level rollback without `--restored`, the node and a lagging peer elected leaders 200 ms before a
witness reported it. After growth abroad, no witness reported it at all. Acknowledged writes were lost.

**Cause.** One trusted peer confirmed a disk, even if it had been down and seen nothing. The witnesses alone did too, so a
single jurisdiction never waited for a slow peer. And a start asked only the witnesses of its newest map.

**Fix.** A start waits for every peer that shares a partition, and unless all are trusted, for the witnesses. It also asks each
node that can have been a witness: under rendezvous hashing, those that outrank all older nodes of their region. A stored list
would not work, since it is rolled back too. An answer does not count while the witness has a newer map of its jurisdiction.

**Tests.** `RollbackDetectionTest.startWaitsForLateAnswer`, `ForeignWitnessTest.rollbackIsRevealedAfterGrowthAbroad`, and the
simulator's `UNFLAGGED_RESTORE`.

**Cost.** A node that starts while a peer is down votes after 2.5 s instead of 0.4 s. A new field in the witness's reply.

## Open: nobody who knows answers

Take a node that restarts on its intact disk while one peer is down, the other has lagged, and the border is cut. It must serve with that peer, since the loss of one
region and of other jurisdictions must not stop a jurisdiction. Now roll the same node back by a block-level snapshot from before its last writes, which only the silent
nodes have seen. Its disk, the peer's disk and every message equal those of the first run, in which those writes were never sent. A clock shows only a longer downtime.
So any rule that refuses the second run refuses the first. A fix needs a monotonic counter outside the disk, such as a TPM, or `--restored`.
Two tests of `RollbackDetectionTest` stay expected to fail.

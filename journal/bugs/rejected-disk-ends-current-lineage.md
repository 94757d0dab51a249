# A rejected disk made the witnesses reject the current one

**Found by** a model that tested the fixes of disk trust, on real processes.

**Symptom.** A node started once on a replaced disk while its peers were down. Its healthy disk was then distrusted too (1 of 5 runs).

**Cause.** Our first fix of [the replaced disk](replaced-disk-votes.md) let any settled session name the node's other disks as superseded.

**Fix.** A report supersedes other lineages only if the peers have accepted its session and a group has its vote. That needs one flag, so
the list of disk ids left the border's schema again.

**Test.** `ForeignWitnessTest.rejectedDiskDoesNotEndLineageOfCurrentOne`.

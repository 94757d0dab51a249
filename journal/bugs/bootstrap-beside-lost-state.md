# A bootstrap founded a partition again beside a disk with other state

**Found by** a model that read the [fix of the repeated bootstrap](repeated-bootstrap.md), and reproduced in the simulator.

**Symptom.** Two nodes started with `--bootstrap` on empty disks, and a partition that had served was founded again, empty. This happened in two ways:

1. The third node ran on a copy from before that partition was founded, and only its witnesses remembered anything.
2. The third node had founded another partition and missed this one, and the witnesses of the two were unreachable.

**Cause.** A node ignored what its witnesses remembered of its present disk if that had any state, even after a rollback. And the founder of one
partition needed no confirmation from either peer for the next.

**Fix.** A witness says whether another disk *or lineage* of the node has had state, and such a node is not confirmed as new. Nor is one whose store has
customers beside an empty log. A founder always needs one peer whose disk is both formatted for the bootstrap and confirmed, because only
a quorum of new disks proves that nothing was committed.

Requiring a recovery count of 0 was rejected: a node that first starts without `--bootstrap` has count 1, and would block its later partitions.

**Tests.** `BootstrapTest.restoredDiskConfirmsNoRepeatedBootstrap` and `founderCreatesNoPartitionThatTwoLostDisksHad`.

**Cost.** A field in the witness's record, and one in its reply.

# A drain did not name the replaced disk that it waited for

**Found by.** A model that tested replication on real processes.

**Symptom.** `node drain --wait` said until its timeout that the node had to confirm an erasure.

**Cause.** The reports listed the holders by node, without their disks.

**Fix.** They also have the disk ids, and the drain names each disk of the node other than the one on which it runs.

**Test.** `RecoveryAfterNodeChangeTest.drainNamesReplacedDisk`.

**Cost.** Two more fields in a node's report.

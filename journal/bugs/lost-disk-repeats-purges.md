# A lost disk caused purges until it was retired

**Found by** a model that read the fixes of recovery. The simulator confirmed it.

**Symptom.** After `region recover`, an idle node kept running full purges while one of its former disks was not retired.

**Cause.** A leader asks the node of each holder that has left for a release. It compared the disk ids of a peer, but not its own.
So it purged its present disk every 500 ms, and signed a release that matched no holder.

**Fix.** `HolderRegistry.requestRelease` compares them.

**Test.** `RecoveryAfterNodeChangeTest.lostDiskCausesNoRepeatedPurges`.

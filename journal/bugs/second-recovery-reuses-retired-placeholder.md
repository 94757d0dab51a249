# A second recovery reused a retired placeholder

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** Disks were copied 3 s after the placeholders of a recovery were retired. The recovery from these copies listed no disk, and an erasure was `done` while the originals had the record.

**Cause.** After a restart, a status has only the holders up to the stored commit index. The command did not see the retirement above it, and chose the same id. The recovery then committed that retirement.

**Fix.** The status also has the uncommitted retirements, and the new placeholder's id is below those too.

**Test.** `CopiedDiskRecoveryTest.secondRecoveryReusesNoPlaceholderThatWasJustRetired`.

**Cost.** An optional field of the status, which a node of 0.4.0 lacks.

# An erasure waits for the unsaved changes of a full agent

**Found by** a model that added a phase with lasting full disks to the simulator. It was not repeated on real processes.

**Symptom.** An agent's volume filled at once, as by another file. An erasure then stayed `erasing`. With 200 KB of unsaved changes and segments
of 32 KiB, it did not finish; with 20 KB it did.

**Cause.** A checkpoint planned a step for the free space that it had measured. The other file took that space before the step had allocated its segments. A step that cannot be written
stalls all jobs of the store, purges too.

**Fix.** In a repository, a checkpoint first allocates the spare segments that its step needs beyond the reserve of purges, one per step. If the space is gone, it waits without a step.
The stores of the nodes are unchanged.

**Cost.** One more step per such segment. The allocation itself only happens earlier.

**Test.** `FullAgentErasureTest.erasesWhileUnsavedChangesExceedSpareSegments` failed before.

# An erasure waits for the unsaved changes of a full agent

**Found by** a model that added a phase with lasting full disks to the simulator. It was not repeated on real processes.

**Symptom.** An agent's volume filled at once, as by another file. An erasure then stayed `erasing`. With 200 KB of unsaved changes and segments
of 32 KiB, it did not finish; with 20 KB it did.

**Cause.** The store's purge never ended. In one seed, the store had 2.4 KB of unsaved changes and no spare byte. Presumably the purge waits for a
checkpoint, which uses the spare segments, and then lacks space.

**Fix.** None. The simulator's phase fills only the nodes' disks.

**Test.** `FullAgentErasureTest.erasesWhileUnsavedChangesExceedSpareSegments` is expected to fail.

# A delayed write overwrote the result of a resumed import

**Found by** a model that tested the operator's tools.

**Symptom.** An `import` was killed while the network held one of its requests. The resumed run wrote a later line for the same key and exited with 0; then the held request restored the earlier value.

**Cause.** Nothing ordered the resumed run after the abandoned requests, which a node accepts for 30 s.

**Fix.** A run that resumes an unfinished checkpoint waits 35 s before its first write. Idempotency keys derived from the checkpoint were considered and not built: they depend on batch boundaries, which change when the operator corrects a line, and if the key of an earlier batch expires before that of a later one, the earlier line wins.

**Test.** `ImporterTest.resumesOnlyOnceNodesRefuseTheWritesOfTheInterruptedRun`.

**Cost.** 35 s per resumption.

**Open.** A model that tested the fix showed the same overwrite when the command is repeated without `--checkpoint`. Nothing then
tells of the earlier run, and making every import wait was rejected. Conditional writes would fix it and were not tried.
`ImporterTest.repetitionWithoutCheckpointFollowsDelayedWrites` is expected to fail.

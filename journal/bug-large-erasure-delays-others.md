# A large erasure delays `done` for other customers (open)

**Found by** a model that tested moves and erasures.

**Symptom.** A customer of 2 MiB was `done` after 19.9 s instead of 2.4 s, just after one of 800 MiB on the same shard.

**Cause.** Every customer above one step's bytes is deferred. `DeferredEraser` serves one queue in order, and `Purger` releases a
deferred customer only when all earlier purges are complete.

**Fix.** Not attempted. Deferred erasures should take turns, and each should complete by itself.

**Test.** `SegmentStoreReuseTest.smallerDeferredErasureCompletesBeforeEarlierLargeOne`, which is expected to fail.

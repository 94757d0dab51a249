# A large erasure delayed `done` for other customers

**Found by** a model that tested moves and erasures.

**Symptom.** A customer of 2 MiB was `done` after 19.9 s instead of 2.4 s, just after one of 800 MiB on the same shard.

**Cause.** Every customer above one step's bytes is deferred. `DeferredEraser` and the log each served one queue in order, and `Purger`
released a deferred customer only when all earlier purges were complete.

**Fix.** Both take their steps round-robin from an `ErasureQueue`, and a statement waits only for its own customer's erasures. Purges
still complete in order, because the manifest's purged segment id and the release of a replica cover all earlier ones.

The log erases the deferred customers of one purge together. They can share blocks, so one pass each would multiply the writes, and
the log's size bounds that pass.

**Tests.** `smallerDeferredErasureCompletesBeforeEarlierLargeOne` in `SegmentStoreReuseTest` and `SegmentedLogTest`. On real
processes, the customer of 2 MiB was `done` after 2.3 s.

**Cost.** Large erasures that overlap share the device, so the first of them ends later.

# One customer's long keys stopped other customers' writes

**Found by** a model that tested suspected gaps of the promises.

**Symptom.** With `memory_mib` 256, one customer got about a million keys of 500 bytes. Another then had no successful write for 22 s.

**Cause.** A checkpoint looked up every new key of a large customer, to estimate what a merge would drop. Once the extents' metadata exceeded the cache, each lookup read it again, on all replicas at once.

**Fix.** `ShadowedBytes` looks up an even sample of at most 64 small records, and as many deletions and large records, and scales the result.

**Cost.** The estimate is inexact beyond those counts, so a merge can start earlier or later.

**Test.** `LongKeyCheckpointTest.readsLittleForLongKeys`.

# A map write that spanned a recovery reused the numbers of a lost map

**Found by** a model that read the fix of [a related bug](edit-after-recovery-reuses-map-version.md).

**Symptom.** A `node add` read the map before a loss, and its write arrived after `region recover` and before the balancer's first map. It committed
with a version and a node id that a lost map can have had.

**Cause.** The write's condition is the version of a record. A recovery raises the catalog's version, but keeps those of its records.

**Fix.** The catalog's leader fails the condition of a write whose map version is below the range of the catalog's incarnation. The editor then
reads the map again, as after any conflict. A check of the write's result was rejected, because the map would be stored by then.

**Test.** `RecoveryAfterNodeChangeTest.refusesMapWriteThatWasPreparedBeforeRecovery`.

**Cost.** One comparison of the digest per operation; not measured.

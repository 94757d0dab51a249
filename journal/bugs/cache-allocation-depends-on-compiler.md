# A test of the record cache fails until the optimizing compiler has run

**Found by** a full test run on a busy machine.

**How it showed.** `RecordCacheTest.answersAfterAWriteAndACheckpointWithoutAllocation` saw 16 bytes allocated in every step. Run alone, it always failed; after the other tests of its class, rarely.

**Cause.** The lookup of an absent key created a `CRC32C`. Only escape analysis removed that object, so the result depended on what had been compiled by then.

**Fix.** `KeyFilters` reuses one instance.

**Test.** That test, unchanged. It now passes alone too.

**Cost.** None was measured.

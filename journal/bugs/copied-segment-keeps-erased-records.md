# A copy of a running node kept erased records

**Found by** the simulator, with a copy whose files were read at different times.

**Symptom.** A node was started on such a copy, caught up, and signed its statement for an erasure. The erasure was `done`, and a
segment of that disk still held the customer's records. Only the cleaner would have removed them, at no particular time.

**Cause.** The segment was read before the purge, and the manifest after it. An open trusts the manifest's `purgedSegmentId`, and
queues no erasure for the tombstones below it.

**Fix.** An open of a copied or restored directory durably resets that id, so the first purge repeats all erasures. It keeps the commit number,
which must still reveal a store that is behind its log. It also zeroes the unused range of every segment, since the manifest implies that
only the newest can have stale bytes there. That second case was found by reading, and has no test of its own.

**Test.** `SegmentStoreReuseTest.purgeErasesSegmentThatWasCopiedBeforeEarlierPurge`.

**Cost.** Such a start syncs each segment once, and its first purge overwrites the dead extents of every customer who has ever moved or been erased. Neither was timed.

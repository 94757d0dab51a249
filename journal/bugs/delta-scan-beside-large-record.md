# A delta scan advanced by one record per slice

**Found by** a model that killed the leader during an export of 1.3 million records, two of them of 1 MiB.

**Symptom.** The resumed export got thousands of empty pages, and had not ended after 110 s.

**Cause.** `NewerExtentCursor` charged a skipped extent with its whole first block, which for a large record is the value, although it
reads only the key. Each slice opens its cursor again, and a seek to any key between that record and the next of its run lands in that
extent. The charge used up the slice. Catch-up and resumed moves use the same scan. The seeded tests ended, because their customers have 100 keys.

**Fix.** Skipping an extent counts its metadata and at most 2 KiB of its block. A record still counts when the scan passes it.

**Test.** `SegmentStoreDeltaTest.deltaSkipsOlderExtentsBesideLargeRecord`: 4,830 slices before, fewer than 7 after.

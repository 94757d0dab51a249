# A scan over sparse deletions never ended

A model that tested the store found it.

## Symptom

With 32 deleted keys of 400 bytes after each of 10,000 records, and a region down, a page of 10,000 records was `unavailable`
for minutes, and caused elections.

## Cause

A page is one consistent read, so an interrupted scan starts again, and seeks past the deleted ranges that it has cached.
This page's ranges exceeded that cache, so it evicted its own. The repetitions were also quadratic.

## Fix

The deletion markers that one pass reads count toward a page's 1 MiB. The page then ends before the next record, with a
cursor, and always has a record. A long run of deletions still counts as a few markers, because the pass seeks over it.

A larger cache was rejected: concurrent scans would evict each other's ranges, and the last pass would still read 160,000
markers at once.

## Tests

`DeletionMarkerScanTest.pagesOverSparseDeletionsOfLongKeysEndAndOmitNoRecord`.

## Cost

Such a page has fewer records than `limit`. Only the cursor says whether more follow.

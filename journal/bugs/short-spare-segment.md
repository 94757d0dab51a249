# A short spare segment stalled purges on a full disk

**Found by** a model that read the fixes for full disks. A unit test confirmed it; it was not shown on real processes.

**Symptom.** A store opened with a spare file that was shorter than a segment. Once the disk was full, a purge did not end.

**Cause.** A crash between the creation of a spare and its allocation leaves such a file. The open counted it as a spare, so none was allocated for purges.

**Fix.** The open zeroes and deletes an unlisted file below the segment size. The store then allocates its spares as usual.

**Test.** `SegmentStoreSpaceTest.replacesShortSpareSoThatPurgeFitsOnFullDisk`.

**Cost.** None known.

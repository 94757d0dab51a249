# A start on a full disk stopped if a file was missing

**Found by** the simulator: seed 55 at commit `f3a5e2b7`, with a file-by-file copy on a full disk.

**Symptom.** The node stopped with "No space left to restore a copy of the manifest", although it must restart without any free space.
The first response let the simulated supervisor restart such a node, which fixed nothing. That exemption is removed.

**Cause.** An open recreated every missing file before it went on: a copy of the store's manifest, a segment of the log, or a copy of the log's manifest.

**Fix.** The store opens from one copy and serves reads. Its jobs wait as on any full disk, until there is space for the second copy. Commits to a
single copy were rejected, because one torn write would lose the store. For the same reason the open cannot record that a copied disk must repeat its purges,
so every open that finds only one valid copy repeats them. The log, which is marked as damaged, ends at the missing segment. A replay never passed it.

The log also opens with one copy of its manifest, and adds the other at the first write with space. A single copy first seemed unsafe. But this manifest lies within
one sector, whose atomic write the log already assumes, and a torn one is reported as damage. A missing or short segment is replaced by the last
spare one, which takes over its blocks, so the log keeps space for the start's records.

A short last segment, which a copy leaves when it runs out of space, stopped the open at first. The log now ends after that file's whole blocks, and extends the file
before it appends or recycles another. If records fill the file, the start waits for space. Dropping records to make room was rejected, since the copy may be the last one.

**Tests.** `SegmentStoreSpaceTest.opensOnFullDiskWithOneManifestCopyAndRestoresTheOtherLater`, and the `opensOnFullDisk` tests and `shortLastSegmentTakesRecordsOnFullDisk` of `SegmentedLogTest`.

**Cost.** After a torn or corrupt copy of the store's manifest, the first purge repeats all earlier erasures.

# A failed read of the inode generation distrusted a healthy disk

**Found by** a model that read the code.

**Symptom.** On a file system without birth times, one failed `ioctl` at a start removed the trust marker. In two regions, that
needs `region recover`.

**Cause.** `TrustMarker` took every failure to mean that the file system has no generations, so a marker that names one never matched.

**Fix.** If the marker names a generation of this inode, the failure stops the start, and changes nothing.

**Test.** `SystemCallFailureTest.failedReadOfInodeGenerationStopsTheOpenAndKeepsTrust`.

**Cost.** None.

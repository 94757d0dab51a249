# An unreadable block in a recycled log segment stopped the node

**Found by** a model that tested the disks.

**Symptom.** A purge met one unreadable block, and the node exited with `Cannot read ... after 11 retries`.

**Cause.** Recycling renamed the segment and kept its open file. The probe that tells a media error from an outage opens
the file by its old path, so it always failed.

**Fix.** The log reopens a segment after the rename. The simulated disk's probe now depends on the path too.

**Test.** `RecycledSegmentTest`.

# A log segment that a copy had made sparse stayed sparse

**Found by** a model that read the code.

**Symptom.** A write into a hole on a full volume would stop the node.

**Cause.** An open took a segment of full size as allocated.

**Fix.** An open calls `posix_fallocate` for each segment. It ignores a lack of space, because a full XFS volume reports that for allocated files too.

**Test.** `SparseLogTest`. Its first version copied a log that had no segment yet, so no fix could pass it. It now preallocates the log, checks that the copy is sparse, and failed without the fix.

**Limit.** If the volume has no room for the holes at the start, they stay until the next start.

**Cost.** One system call per segment at a start.

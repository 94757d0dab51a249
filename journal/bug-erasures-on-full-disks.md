# Erasures on full disks stopped reads and restarts

**Found by** a model that tested the disks.

**Symptom.** All three volumes were full, with unsaved changes. No erasure finished, and after about 4,000 most groups
had no leader. A restarted node opened no port.

**Cause.** Erasures were admitted without a bound. The checkpoint had no space, so the log was never truncated, and their commits
used up the reserve that votes and starts need.

**Fix.** A leader admits an erasure, or the notice of one from abroad, only while its own log and those of a quorum have space beyond
the reserve. A follower at its reserve takes a change only if the commit needs it, and it is not far behind.

The first idea was to let a purge commit beside the stalled checkpoint. That would not protect the reserve: the log holds the only durable
copy of the other customers' unsaved changes, so it still could not be truncated. Each accepted erasure needs durable space, so a bound is unavoidable.

**Test.** `FullDiskErasureTest`. On real volumes, 3,206 erasures were accepted, and reads and a restart then succeeded.

**Open.** Accepted erasures finish only when the checkpoint has space, because it has used up the store's spare segment.
`erasureFinishesWhileCheckpointLacksSpace` shows that, and is expected to fail. Keeping the spare from a checkpoint that may not fit was not
built: the size of unsaved changes is only an upper bound, so it would also stop checkpoints that do fit.

**Cost.** A field in heartbeat replies. Beyond the bound, an erasure fails as `unavailable`, where it used to stop the group.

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

**Test.** `FullDiskErasureTest`.

**Cost.** A field in heartbeat replies. Beyond the bound, an erasure fails as `unavailable`, where it used to stop the group. Accepted
ones finish when the checkpoint has space.

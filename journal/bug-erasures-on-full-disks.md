# Erasures on full disks stop reads and restarts (open)

**Found by** a model that tested the disks.

**Symptom.** All three volumes were full, with unsaved changes. No erasure finished, and after about 4,000 most groups
had no leader. A restarted node opened no port.

**Cause.** Erasures are admitted without a bound. The purge waits behind the stalled checkpoint, so the log is never
truncated, and their commits use up the reserve that votes and starts need.

**Fix.** Not fixed, and not attempted. Refusing erasures would protect the reserve but weaken a promise. The purge must
be able to commit beside a stalled checkpoint.

**Test.** `FullDiskErasureTest`, whose two tests are expected to fail.

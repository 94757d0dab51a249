# A power loss removed a log segment that recovery had recreated

**Found by** the simulator's `NON_ATOMIC_COPY`, with seed 775.

**Symptom.** `ERASURE` failed at the end of a move: the disk held a customer's marker, although no file did.

**Cause.** The restored copy lacked a segment that the log's manifest listed. `LogRecovery` recreated the file, but did not sync the
directory. Commits then wrote to it. Until the log next grew, a power loss could drop the directory entry. The replica then lost
records that it had reported durable, and their bytes stayed in freed blocks, which no erasure overwrites. The next open did report
the missing segment as damage.

**Fix.** Recovery syncs the directory after it recreates a segment. If the process ends between the two, the next open syncs the
directory when it initializes the manifest. The other file creations of the log and the store already had their directory sync.
The first guess, a deletion without an overwrite, was wrong.

**Test.** `SegmentedLogTest.recordInRecreatedSegmentSurvivesPowerLossAndIsErased`. Its first version passed without the fix, so it now
extends the log before the repair: a later extension syncs the directory.

**Cost.** One directory sync per missing segment, at an open. No format or protocol changes.

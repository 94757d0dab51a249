# The newest backup shows a discarded history

**Symptom.** In seed 3176 at `e1fe4c8d`, the restore point had none of the writes that followed a recovery, although the agent had stored them.

**Cause.** All wall clocks of the jurisdiction were three days ahead for 127 ms, which raised the commit times and the restore point. A recovery from older
disks discarded those times. The restore point never fell, so an export, a restore or a seed without `--at` would have used the discarded history for three days.

**Fix.** The restore point is the resolved time of the current incarnation, and the earliest time is at most the position. Within an incarnation neither falls.
`BackupTest` scripts it, and `BackupChecker` lets only the first restore point of an incarnation fall, and now checks each partition.

**Limit.** Lost writes whose times are later than the recovery cannot be read afterwards, because those times now name the new history.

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

**Cost.** A field in heartbeat replies. Beyond the bound, an erasure fails as `unavailable`, where it used to stop the group.

## Accepted erasures did not finish

**Cause.** A checkpoint used up the store's spare segment, and stalled the pipeline that purges share. A store without a checkpoint had no spare at all.

**Fix.** A checkpoint estimates each customer's output before it takes the changes, and waits unless half a segment remains. Merges do the same, and the
cleaner starts only on a segment that fits. The first change allocates the spare. An estimate for the whole checkpoint had been rejected, because it would
stop many that fit.

**Failed attempts.** With the store's fix alone, erasures finished, and their receipts used up the log's reserve. Receipts now stop at the reserve, and new
erasures before it. Then a restart stalled two logs, until optional marks stopped while the store has no capacity.

The early spare was undone once, because `DrainTest.drainFailsNoWriteAboveHalfOfLinkBandwidth` then had 6 failed writes at 72%. No disk is full there, and
the spare had only changed the schedule. In that run, a successor that still copied other groups postponed its leadership, so the drained leader gave
a group to another region. That region's links then carried 84% plus heartbeats for over 30 s. After an unrelated change the test passed with the spare, which does not fix that fault.

**Tests.** `FullDiskErasureTest.erasureFinishesWhileCheckpointLacksSpace` and `erasureFinishesLongAfterDisksHaveFilled`, and
`FullDiskCatalogTest.drainedNodeWithoutFreeSpaceIsReleased`.

**Cost.** A checkpoint needs 8 MiB more. Fewer erasures fit into a log, because they now write receipts too. A shard takes 16 MiB at its first change instead of its first checkpoint.

**Limit.** The check reserves nothing. If another writer fills the disk during a step of more than 8 MiB, the pipeline can still stall.

## Background work used up the reserve of purges

**Found by** the simulator, in about one of 60 seeds that fill the disks. A reviewing model suspected the count of spares for values of 4 MiB.

**Symptom.** An erasure stayed `erasing`, because a step had stalled the store's pipeline.

| Cause | Fix |
|---|---|
| Estimates divided bytes by the segment size. But a segment holds only three values of 4 MiB, and a larger item than a segment enlarges its file. | `AppendEstimate` also has the largest item. |
| A checkpoint's estimate omitted a placement that had not changed. A merge's omitted its descriptor, and the record that ends its step. | They count. |
| The cleaner's estimate had only the live bytes. It also rewrites descriptors in other segments, and merges up to 256 KiB per customer. | Without free space it measures those descriptors first, and merges nothing. |
| A purge stalled while the cleaner held the reserve, so the cleaner could not return it. | The purge waits for that segment. |
| With small segments, the tombstones of one erasure exceeded half a segment. | The reserve holds four of the largest descriptor. It is unchanged at the default size. |

**Test.** `FullDiskPurgeTest`; four of its six cases failed. The fixes were tested together.

**Cost.** Near a full disk, a checkpoint of large values waits for up to twice its size. A purge can wait for the cleaning of one segment.

**Limit.** No spare holds a tombstone above the segment size, so the simulator still enlarges the disks in that case. It needs a drawn segment size: the default is 16 MiB.

## A full node that was behind blocked erasures

**Found by** the simulator.

**Cause.** Such a node gets the tombstone by a copy, and requested no copy without capacity. A change of leader sufficed to put it behind.

**Fix.** It requests the tombstone anyway. A full node begins no import with records, except for a repair, since the customer may have returned.

**Test.** `FullDiskErasureTest.erasureFinishesWhileFullFollowerIsBehind`. The simulator's exemption for a lagging replica is gone.

# The feed never sends the snapshot of a repaired customer

**Symptom.** In seed 193 at `10b1eb18`, a consumer never got the last state of a customer. Later changes would have arrived without a snapshot.

**Cause.** A replica that considers a customer damaged on every replica sends an empty first page, which postpones the snapshot. That relied on a restore,
whose commit breaks the journal. But the verdict is local, and a repair commits nothing: here one node lost power before it had saved its mark, and
then supplied intact records. No later window visited the customer. A backup lacked it until its next write.

**Fix.** The position lists such customers, and each window visits them until a snapshot is complete or they have left. `FeedTest` and `BackupTest` script it.

| Rejected by reasoning | Why |
|---|---|
| A commit after the repair | A replica forgets in a crash that it has postponed. A committed mark would need an index and a rule in every request. |
| Waiting for the repair | One lost customer would stop the feed and the backup of its partition. |

**Limit.** A cursor must fit into a URL, so it lists 32 customers, and a backup agent 32 per partition. A further one gets its snapshot only after a restore.
Stopping there would halt the backup of healthy customers after widespread damage, which needs restores anyway.

# A hung or slow store let the log grow until the node could not start

A model that tested the core's storage found both ways, with a separate `wal_directory`.

A start holds the untruncated log in the heap. With the data volume frozen, overwrites of large values grew the log to 1.1 GiB. During a catch-up onto a slow
store it reached 584 MiB. Every later start ended with `OutOfMemoryError`.

Only unsaved changes made a shard refuse writes, and an overwrite of a large value adds none. While a checkpoint runs, the size of the log now counts too. Such
a shard reports stalled writes and slow checkpoints, and hands its groups over. Between checkpoints the limit does not apply, because a truncation can need the
commit of further entries.

During a catch-up, a checkpoint truncated the log only if the unapplied entries were at most an eighth of the checkpoint size. With a small checkpoint size, a
follower always admitted more. A long log is now truncated once they are at most a quarter of it.

`LogSizeTest` shows it in `followerWithHungStoreStopsAppendingOverwrites` and `followerWithSlowStoreTruncatesItsLogDuringACatchUp`.

Cost: writes wait for a checkpoint that is slower than the log. A log that is already too long still needs a larger heap for one start.

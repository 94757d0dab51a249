# The checkpoint of `feed read` outlasted its output

**Found by** a model that tested the feed.

**Symptom.** After a power cut of the reader's machine, the resumed command skipped 50 payments that its output file had lost.

**Cause.** The checkpoint was synced, and standard output only flushed.

**Fix.** A page with events syncs a regular output file before the checkpoint. A crash can also leave half a line, to which the next run appended its first
event, so that no parser could read it. The command now ends that line first. `export --checkpoint` already writes with `DSYNC`.

**Cost.** One more sync per page with events. The reader of a pipe must still keep its own position.

**Test.** `FeedCheckpointIT.syncsTheOutputBeforeEachCheckpoint` and `resumesOnANewLineAfterATornOne`.

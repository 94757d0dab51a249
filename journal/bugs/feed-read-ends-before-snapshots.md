# `feed read` ended before its snapshots were complete

**Found by** a model that tested the feed.

**Symptom.** A reader that paused for longer than the retention never had the balance of a busy customer, although each run exited with 0.

**Cause.** A snapshot omits newer records, which the changes up to its `complete_time` supply. The command stopped at the time of its start, and
those changes had expired at the next run. It could also stop between two pages of a snapshot, or just after a postponed one.

**Fix.** Each such snapshot raises the end time of its range. A snapshot that omits nothing does not, since steady creations would then keep the command
running. It waits once for each postponed customer, since a quarantine need not end.

**Cost.** A run with such snapshots reads at least one more round.

**Test.** `FeedCheckpointIT.periodicReaderHasTheRecordsOfBusyCustomers`. No test forces a postponed snapshot, or an end between two pages.

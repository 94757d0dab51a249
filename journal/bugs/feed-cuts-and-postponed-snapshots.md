# Inexact cuts of the feed, and an empty copy of a repaired customer

**Found by** models that read the manual and tested the feed.

| Symptom | Cause | Fix | Test in `FeedConsistencyTest` |
|---|---|---|---|
| A reader stored the page that postponed a damaged customer, crashed, and kept an empty copy. | The page was `first`. After the repair, the earlier cursor yields changes and no snapshot. | That page is not `first`, so it discards nothing. A backup agent still gets `first`. | `completesPostponedSnapshotForReaderThatRepeatsItsPage` |
| The first cut lacked the records of busy customers. | It preceded the `complete_time` of their snapshots. | `start_time` covers the `complete_time` of the first snapshots. | `snapshotIsCompleteAtFirstCut` |

**Cost.** The first cut of a busy jurisdiction is later. The simulator's reader now discards its copy at every postponed page, as it did when all were `first`.

## Open

Only reasoning supports these.

| Bug | Why no fix was built | Test |
|---|---|---|
| A later snapshot spans a cut. | A purge and a departure must erase the unread changes, and nodes keep nothing for a reader. The state is gone, so a reader can only learn which cuts are inexact, as `Reconciler` does. | `FeedConsistencyTest.hasStateThatSnapshotAfterPurgeSpans` |
| A party has left before its part was read. | The same. Withholding the other part would make the remaining customer wrong. | `LostMovesIT.feedHasBothPartsOfTransferToDepartedCustomerOrNeither` |
| A cut lies between the restores of two parties. | One decision time for any number of customers would hold back the resolved time of their partitions while a command runs, or for ever if it is interrupted. | `FeedConsistencyTest.cutHasRestoreOfBothPartiesOrOfNeither` |

# Inexact cuts of the feed, and an empty copy of a repaired customer

**Found by** models that read the manual and tested the feed.

| Symptom | Cause | Fix | Test in `FeedConsistencyTest` |
|---|---|---|---|
| A reader stored the page that postponed a damaged customer, crashed, and kept an empty copy. | The page was `first`. After the repair, the earlier cursor yields changes and no snapshot. | That page is not `first`, so it discards nothing. A backup agent still gets `first`. | `completesPostponedSnapshotForReaderThatRepeatsItsPage` |
| The first cut lacked the records of busy customers. | It preceded the `complete_time` of their snapshots. | `start_time` covers the `complete_time` of the first snapshots. | `snapshotIsCompleteAtFirstCut` |

**Cost.** The first cut of a busy jurisdiction is later. The simulator's reader now discards its copy at every postponed page, as it did when all were `first`.

## Cuts across a departure or a later snapshot

**Symptom.** A cut had a debit without its credit if the payee had left before its part was read. It lacked the records that a snapshot after an arrival or a purge had omitted, and could lie between the snapshots that end one `backup restore`.

**Cause.** The feed called every time after its start a cut. But a purge and a departure must erase the unread changes, and nodes keep nothing for a reader, so no reader can have the states in between.

**Fix.** Those times are no cuts. The client raises `start_time` with each departure, postponed page and snapshot, except that of a creation, which the node now marks. `resolved_time` does not wait for it.
The simulator's reader requires at each reported cut that every customer is exact, quarantined, damaged or not yet created.

**Tests.** `LostMovesIT.feedHasNoCutWithHalfOfTransferToDepartedCustomer`, and in `FeedConsistencyTest`, `noCutLiesBetweenTransferAndDepartureThatReplacesItsPart`, `noCutLiesBetweenWritesThatSnapshotAfterPurgeSpans`,
`cutHasRestoreOfBothPartiesOrOfNeither` and `creationKeepsEarlierCuts`. The former tests demanded the erased changes, and one commit time for two separate restores, which no sound fix can provide.

**Cost.** Cuts are rare beside frequent moves. A prototype with the same rule followed `eu` on nine local nodes with four shared cores, while each moving customer paid every 20 ms:

| Departures from `eu` | Rounds with a cut | Longest wait |
|---|---|---|
| None in 30 s | 113 of 113 | 1.6 s, while customers were loaded |
| 105 and 85 in 30 s | 140 of 303, and 122 of 300 | 1.0 and 1.5 s |
| 1,018 in 40 s, at 55 moves/s in the cluster | 2 of 284 | 26 s |

So `Reconciler` keeps the first start time, and counts the inexact customers as before. With nodes of 0.4.0, creations raise `start_time` too.

**Rejected by reasoning.** A node could raise the time only for a customer with an unread write. It would need the time of the last write in each tombstone, and would not help while moving customers are written.

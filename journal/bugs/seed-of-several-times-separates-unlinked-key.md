# A seed with states of several times separated a key from its payment

**Found by** a model that tested the upgrade by the manual.

**Symptom.** A keyed transaction from before `upgrade finalize` checked one customer and debited another. One of them was purged, and a seed had a time more than a minute before the transaction. Nobody was quarantined. With a purged writer the retry paid twice, and with a purged reader it replayed an absent debit.

**Cause.** A purged customer is seeded with a later state. Below level 2, a transaction with one writing part has no links, so the audit found no part between that state and the seed's time.

**Fix.** If any state is of another time, the seed sends the earliest of those times and its own as `exact_until_time`. The agent answers every later result of a first part that only reads, from below level 2, with `outcome_unknown`. A quarantine by the backup's list of writes would miss a reader on a node of 0.4.0, which has no entry there, and the writes in a gap.

**Cost.** One field of `BackupQuery`. Such a seed also answers `outcome_unknown` for those keys whose customers are all exact, and for earlier ones that a later snapshot has stored. The keys expire a day after `upgrade finalize`.

**Limit.** A client of 0.4.0 leaves no link after `upgrade finalize` either, and the fix does not cover its results. The changelog tells applications to upgrade the client for that reason. `seedAfterPurgeKeepsKeyOfPreviousClientWithItsPayment` is expected to fail.

**Test.** `RestoredKeyTest.seedReportsUnknownOutcomeAfterPurgeOfOneParty` failed without the fix, for both parties. `reportsUnknownOutcomeForResultsOfPreviousRelease` runs it on the results of 0.4.0.

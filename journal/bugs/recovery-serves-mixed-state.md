# A recovery served half of a transfer

**Found by** a model that tested the documented limits on real processes.

**Symptom.** The survivor missed a transfer and a re-home, and received a later deposit through the new home's log. After
`region recover` the customer had 201, where its history never had more than 101.

**Cause.** `GapRepair` skipped the lost sequence numbers, and the held writes, whose values are absolute, were applied on the older records.

**Fix.** The repair sets `Placement.intact_sequence`. A write that is applied on top of it sets `has_gap`, and the customer is
refused as `records_damaged` until `export --include-gaps` and `customer restore`, which keeps its stored results. Without such
a write the records are a prefix, which the leader accepts by one change and then serves. A change from a log that does not own
the customer counts as a gap too: discarded entries of the old home can have the lost sequence numbers.

| Rejected by reasoning | Why |
|---|---|
| Discard the held writes | They were acknowledged, and no other copy exists. |
| Set the mark in the repair alone | A held re-home carries an older placement, which removes it. So each replica derives the marks when it applies a change. |
| No mark if the versions are consecutive | A discarded entry can have the version of a lost write. |
| Restore by deletions | The change would grow with the number of records. |

**Tests.** `SurvivorRebuildTest.servesOnlyPrefixOfWritesAfterLostRehome` and `refusesCustomerWhoseRehomeWasLostUntilItIsRestored`.
The second replaces a test that expected the mixed state.

The simulator took recovered records on trust. `RecoveredHistory` now requires that a prefix of the logged writes produces them.
That alone found nothing in 4,000 seeds of the old code, because none of their 661 disasters left a gap. So a survivor can now
receive the logs of one region only. With that disaster in every run, 9 of 500 seeds closed a gap. With the marks
switched off, the check then failed at seeds 50 and 82; with them, both pass and restore one customer.

**Cost.** Such a customer is unavailable until an operator acts, even if only its re-home was lost. Its restore is refused while
its stored results exceed 8 MiB. The store's format version is 4.

# A restore drops idempotency keys that precede large results

**Found by** a model that tested suspected gaps of the promises.

**Symptom.** Nine keyed writes that each read 1 MiB followed a payment. After `customer restore --yes`, its retry paid again.

**Cause.** A restore keeps 8 MiB of results, and evicted the oldest however small they were.

**Fix.** `SalvagedResults` first replaces the largest responses with `outcome_unknown`, then the oldest, and keeps their keys. Its scan charges an eighth of a large result.
The restore also adds the keys of its file, without a limit.

**Cost.** The first part can scan 256 MiB instead of 32.

**Tests.** `ManyKeysRestoreTest.restoreKeepsKeysOfOldestSmallResults`, and `DamageRepairTest.restoreKeepsKeysWhoseResultsDoNotFit`, which replaces a test that expected the second execution.

## More than 8 MiB of keys

Shrinking the results only moved the bound: the first part removes the damaged records, and stores the keys that it keeps, in one change.

**Fix.** From level 2 on, the refusal of such a first part has `can_list_results`. `ResultResender` then pages through the home replica's readable results, sends an empty first part with the version of that listing,
and returns the results in later parts, while the customer is still quarantined. A key that the first part has kept keeps its response; the others answer `outcome_unknown`.
Until they are stored, the system record `DROPPED_RESULTS` makes another restore ask for consent.

**Rejected.** Hashes of the dropped keys in the first part would only move the bound again, to the 32 MiB that one step may scan.

**Cost.** One request per 128 KiB of results, and one per 500 keys, each with an entry in the audit log. One lookup per part of any restore. None of this was timed.

**Open.** If the command ends between its first part and its last key, only it had the dropped keys. The next run reports that. Keeping them needs a staged replacement of the customer in the store, or a file of contents that outlasts
the command; neither was built. Only the home replica is listed, so a peer still contributes at most 8 MiB. In `ManyKeysRestoreTest`, `repeatOfInterruptedRestoreKeepsOldestOfManyKeys`
and `restoreKeepsOldestOfManyKeysThatOnlyOtherReplicasCanRead` are expected to fail. In both, the restore asks for consent first.

**Tests.** `ManyKeysRestoreTest.restoreKeepsOldestOfManyKeys`, which now sends the command's parts in place of one with `accepts_lost_keys`, and `CustomerRestoreIT.keepsIdempotencyKeysThatExceedFirstPart`.

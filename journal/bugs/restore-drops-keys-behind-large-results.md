# A restore drops idempotency keys that precede large results

**Found by** a model that tested suspected gaps of the promises.

**Symptom.** Nine keyed writes that each read 1 MiB followed a payment. After `customer restore --yes`, its retry paid again.

**Cause.** A restore keeps 8 MiB of results, and evicted the oldest however small they were.

**Fix.** `SalvagedResults` first replaces the largest responses with `outcome_unknown`, then the oldest, and keeps their keys. Its scan charges an eighth of a large result.
The restore also adds the keys of its file, without a limit.

**Cost.** The first part can scan 256 MiB instead of 32.

**Open.** Beyond 8 MiB of keys, the oldest that the file lacks are still dropped, after a confirmation. Shrinking the results only moved that bound. The first part must remove the damaged
records and store the keys in one change: keys that later changes add would be in a leader's memory only, and a takeover would lose them unreported. A fix needs a staged import
through the log, which was not built. `DamageRepairTest.restoreKeepsOldestOfManyKeys` is expected to fail.

**Tests.** `DamageRepairTest.restoreKeepsKeysOfOldestSmallResults`, and `restoreKeepsKeysWhoseResultsDoNotFit`, which replaces a test that expected the second execution.

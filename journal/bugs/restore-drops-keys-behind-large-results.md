# A restore drops idempotency keys that precede large results

**Found by** a model that tested suspected gaps of the promises.

**Symptom.** Nine keyed writes that each read 1 MiB followed a payment. After `customer restore --yes`, its retry paid again.

**Cause.** A restore keeps 8 MiB of results, and evicted the oldest however small they were.

**Fix.** `SalvagedResults` first replaces the largest responses with `outcome_unknown`, and keeps their keys. Its scan charges an eighth of a large result.

**Cost.** The first part can scan 256 MiB instead of 32. More than 8 MiB of small results are still dropped, after a confirmation.

**Open.** A key that only the home replica cannot read is dropped too, after a confirmation. Salvaging it needs a new message between replicas, which was not attempted.
`DamageRepairTest.restoreKeepsKeyThatOnlyTheOtherReplicasCanRead` is expected to fail.

**Test.** `DamageRepairTest.restoreKeepsKeysWhoseResultsDoNotFit`, which replaces a test that expected the second execution.

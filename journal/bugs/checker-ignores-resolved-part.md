# The recovery checker ignored a part that was resolved after the recovery

**Found by** the simulator: seed 312 of a development branch with the feed on in every run.

**Symptom.** `RECOVERY` failed: a customer had records that no prefix of its writes produces.

**Cause.** The checker, and not the product or the feed. The customer had prepared a part of a transaction at version 65,607, and `region recover` then
raised its header to 5 × 10^13. The resolve keeps the intent's version [by design](../transactions.md#what-the-simulator-found). `LoggedWrites` took only
changes whose records have the header's version for writes, so it did not know this one. The served records were the complete history: no write was missing.

**Fix.** A committed part counts as a write with the version of its records. Its parent is the write on which it was prepared, so it is accepted on no other prefix.

**Tests.** `LoggedWritesTest.acceptsPartThatIsResolvedAfterRecoveryOnlyOnItsOwnPrefix` failed before. Seed 312 passes on its original commit with only this change.

# After two recoveries and a purge, `backup restore` brings back half of a transfer

**Found by** a model that tested the fixes of restores on real processes.

**Symptom.** A recovery lost a transfer at both parties. The payee was written, went through a second recovery, and was purged. A restore of only the payer to a time after the transfer succeeded.

**Cause.** The purge had dropped the snapshot after the first recovery. The later one had a record of that incarnation, whose version exceeds all earlier ones, so the lost part counted as kept.

**Fix.** A snapshot's record proves a part only if its own incarnation is proven to have that part. Otherwise the part is uncertain.

**Cost.** After two recoveries and a purge, a part that both have kept is uncertain too, so a restore can need `--accept-partial-transactions`.

**Test.** `RestoreConsistencyTest.namesPurgedCounterpartWhosePartFirstOfTwoRecoveriesHasLost` fails without the fix.

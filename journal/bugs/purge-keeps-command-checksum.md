# A purge kept the checksum of a request

**Found by** a model that read the fixes of request ids. No release has this bug.

**Symptom.** The result of a request id kept 27 bits of a CRC of its transaction, which confirm a guess of a short purged value.

**Cause.** The rewrite removed only read values.

**Fix.** From level 2 on, it clears the checksum too. Before that, a replica of 0.4.0 would keep it, and the replicas would differ.

**Cost.** A request id that is reused for another transaction across a purge is not detected, as in 0.4.0.

**Test.** `PurgeAndHoldTest.purgeErasesChecksumsOfTransactions`.

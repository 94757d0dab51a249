# A restore trusted the versions of an exported duplicate

**Found by** a model that tested the export of idempotency keys.

**Symptom.** Found by reading: `export --duplicate` wrote the `digest`, which is also that of the customer at its home. After a restore of that customer from the file, the retry of a dropped write could replay success.

**Cause.** A digest identifies the id and the cluster, but a duplicate has its own history of versions.

**Fix.** A duplicate's lines have no `digest`, so such retries get `outcome_unknown`.

**Test.** `QuarantineIT`.

**Not changed.** A customer without keys gets no `digest` either. Every key that it has at the restore is later than the export, and gets `outcome_unknown` anyway. Its earlier later parts count as possibly undone, which is imprecise but not false.

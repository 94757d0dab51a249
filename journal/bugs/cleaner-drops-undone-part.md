# `backup restore` brings back half of a lost transfer from before the retention

**Found by** a model that fixed the same mistake for transfers that a restore has undone.

**Symptom.** A seed lost a transfer at both parties. Once the transfer was older than the retention, the audit accepted a restore of the payee alone to a time just before that seed.

**Cause.** The cleaner dropped the list of writes and the links up to its horizon, although the retained states still differed in that part.

**Fix.** The cleaner keeps both while a recovery follows its horizon.

**Cost.** After a recovery, the lists of writes keep their older entries for up to one more retention.

**Test.** `RestoreConsistencyTest.namesCounterpartOfLostTransferFromBeforeRetention` fails without the fix.

# The search misses a lost new customer whose counterpart has left

**Found by** a model that tested the search for partial transactions and the backups' links.

**Symptom.** A payer was served abroad with a debit whose new payee no longer existed, and `region recover` listed nothing.

**Cause.** Every link that is read abroad counted as from another stay, whose counterparts need never have been here.

**Fix.** A link crosses the border with its generation. If a known move has ended that stay here, an unknown counterpart lacks its part. If the recovery has lost the moves,
and the link precedes the present stay, the customer is listed as unchecked.

**Tests.** `TransactionSearchTest.reportsDepartedCounterpartOfLostCreation`.

**Failed attempt.** The moves alone do not identify the stay, because a recovery does not reconstruct one that was done.

**Cost.** A customer who has moved twice in the lost time, and has paid somebody in between, is listed too.

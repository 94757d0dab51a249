# An idempotency key and its payment come apart

**Found by** models that tested transactions, backups and recoveries.

**Symptom.** The first part of a keyed transaction only read, or its customer's records ended unchanged. After a restore, the retry of an undone payment
succeeded, or that of a kept one was `write_undone`. After a seed or a recovery, it paid twice or reported a lost debit as made.

**Cause.** Only a change of user records counted as a write. A part that only stored the result got no version, no decision time in the backup, and no link
if one other part wrote. `backup restore` sent nothing for a customer with equal records.

**Fix.** The resolve of a stored result raises the customer's version and marks its change as a committed part. The result's record has that version, by which
restores judge it; the response still has the version that the part has read. The backup indexes such changes, and restores without operations. Every part
of a keyed transaction that writes leaves a link, from level 2 on. `backup restore` records itself whenever the customer has a later version; an exact repeat changes nothing.

A result from before level 2 lacks `has_own_version`. Where a restore or a seed cannot place it, its repeat gets `outcome_unknown`. For a seed, those are the
results of the minute after the cut; one whose resolve an outage has delayed for longer is missed.

**Cost.** A keyed transaction with one writing part now stores links, so a recovery that loses any of its parts quarantines its customers. A Java client of 0.4.0
does not tell the other parts about the key, so its transactions with one writing part still leave no link.

**Tests.** `RestoredKeyTest`, `TransactionRecoveryTest.findsKeyOfReadingPartThatIsSeparatedFromItsWrite` and `BackupIT.undoesKeysOfCustomerWhoseRecordsAreUnchanged`.

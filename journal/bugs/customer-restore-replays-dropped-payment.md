# `customer restore` replays success for a payment that it has dropped

**Found by** a model that tested documented limits.

**Symptom.** A payment followed the export from which a damaged customer was restored. Its retry returned the first result, and the balance lacked it.

**Cause.** Only `backup restore` recorded which versions it had undone.

**Fix.** The last part names the file's highest record version. That is only a lower bound, because a deletion leaves no line. So a later key gets
`outcome_unknown`. Adding the customer's version to exports was rejected: it would change the files that
programs parse, and not help with existing ones.

**Cost.** The retry of a write that the export includes gets `outcome_unknown` if no record of it or of a later write is left, or if a line has no version. A Java program must pass `RestoreOptions.exportVersion`.

**Test.** `DamageRepairTest.restoreRefusesKeysOfWritesAfterItsExport`.

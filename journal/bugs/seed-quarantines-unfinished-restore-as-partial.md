# A seed takes an unfinished restore for an unknown transaction

**Found by** a model that tested the fixes of restores on real processes.

**Symptom.** A seed marked the customers of an interrupted `backup restore` as `partial_transaction` too. The repeated command printed `restored`, and they stayed refused.

**Cause.** The feed omits the changes of an unfinished restore, so they look like writes without links. Only the audit of restores knew that.

**Fix.** The audit of a seed ignores that period too. The customer keeps its `unfinished_restore`.

**Test.** `SeedConsistencyTest.takesUnfinishedRestoreForNoTransaction` fails without the fix.

# A restore to another branch of the history replayed a payment that it had removed

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** A recovery lost a payment, and a seed brought it back. `backup restore` to a time between them removed it again, and its repeat reported success.

**Cause.** A key counted as in effect if its version was at most that of the restored state. A recovery raises versions above those of the writes that it loses.

**Fix.** A restore to a state that precedes a recovery records that state's highest result version per incarnation. A result of an earlier incarnation with a higher version is undone.
Only keys use that, because a write without a result says nothing about it.

**Test.** `ForkedBackupIT`.

**Cost.** An optional field in the customer's restore history, which release 0.4.0 keeps and ignores.

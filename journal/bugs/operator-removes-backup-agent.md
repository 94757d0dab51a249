# Role `operator` could remove a backup agent

**Found by** a model that tested limits and roles.

**Symptom.** `backup remove` with an operator's certificate retired a stopped agent for good.

**Cause.** The admin API required only `Permission.OPERATE` for every request.

**Fix.** Adding and removing an agent need `RESTORE_DATA`. The refusal is audited.

**Test.** `RolesIT.operatorChangesNoBackupAgent`.

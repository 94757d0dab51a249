# `export --all` with an operator's directory called every customer damaged

**Found by** a model that followed the manual as a bank would.

**Symptom.** It printed `records_damaged` for each intact customer and published an empty file, also with the key of role `feed` in the directory.

**Cause.** The directory preferred `operator` to `feed` for every command, and the export took an entry without an id for damage.

**Fix.** The role is selected by what the command needs, and `export --all` refuses a role that gets no ids.

**Test.** `RolesIT.commandSelectsSufficientRoleOfDirectory` and `operatorRunsTheClusterWithoutContents`.

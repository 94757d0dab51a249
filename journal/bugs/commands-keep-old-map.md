# Commands missed a replaced agent, and the console replaced nodes

**Found by** a model that followed the manual as a bank would.

**Symptom.** With an older copy of the cluster directory, backup commands called the removed agent. A running console showed a serving jurisdiction as down.

**Cause.** Backup commands read the current map only if the directory listed no agent, and the console never did.

**Fix.** Backup commands also read it if no listed agent answers. The console reads it every 3 s while a page polls.

**Test.** `BackupIT.findsAgentThatReplacedThatOfAnOldDirectory` and `ConsoleIT.adoptsMapThatChangesAfterItsStart`.

**Cost.** If neither an agent nor a node answers, a backup command fails only after the connection attempts to the nodes.

# The rotation of an authority cut off the backup agent

**Found by** a model that followed the manual as a bank would.

**Symptom.** With the agent's directory moved to its host, all three steps succeeded. Then neither commands nor restarted nodes reached it, and no command issued it a usable certificate.

**Cause.** The steps skipped missing files, and `cert issue --role backup` issued no server certificate.

**Fix.** `cert add-authority` and `cert drop-authorities` refuse until the directory has each agent's `backup.pem` and `ca.pem`, and `cert renew` names an agent
that it skips. `cert issue` gives a listed agent a certificate for its host, which reconnects one that was cut off.

**Test.** `DeployCommandsTest.rotationRefusesToOmitBackupAgent` and `certIssueGivesBackupAgentItsServerCertificate`.

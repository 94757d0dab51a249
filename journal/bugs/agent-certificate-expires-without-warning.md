# An agent's certificate expired without a warning

**Found by** a model that followed the manual's rotation of certificates.

**Symptom.** With 10 days left, the agent's log had no warning. An expired certificate stops the backup and the erasures.

**Cause.** Only nodes checked their certificates.

**Fix.** Both use `ExpiryWarner`. An agent has no metrics; `DomicileBackupBehind` fires once it is cut off.

**Test.** `BackupStartIT.warnsBeforeItsCertificateExpires`.

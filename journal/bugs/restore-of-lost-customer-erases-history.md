# An agent that is down during the restore of a lost customer erases its history

**Found by** a model that tested suspected bugs.

**Symptom.** A `lost` customer was restored from an export while the agent was down. At its start, the agent erased the history, which had the only copy of a later payment.

**Cause.** A recovery raises the generation of a lost customer. `StoredHeader` exempted that only while the header said `lost`, and the restore clears the mark.

**Fix.** The first header after a recovery keeps the history if it has the same arrival attempt, and no committed departure or erasure.

**Test.** `BackupHistoryTest.keepsHistoryOfLostCustomerWhoIsRestoredWhileAgentIsDown` fails without the fix.

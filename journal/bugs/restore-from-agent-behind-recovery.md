# A restore from an agent behind a recovery halved a transfer

**Found by** a model that tested the runbook.

**Symptom.** A recovery lost a transfer while the agent's volume was full. `backup restore` brought back the payee alone without any option, and another customer's payment without its idempotency key.

**Cause.** Only the agent decides whether a recovery has followed a state, and which parts the nodes have. The command went on after it had waited 30 s for the agent.

**Fix.** The command refuses an agent that lags and has not reconciled the nodes' incarnation. Treating all its parts as unknown would also refuse, unless the operator accepted halves.

**Cost.** After a recovery, no `backup restore` works until the agent has all headers again. `backup export` does.

**Test.** `RestoreConsistencyTest.refusesRestoreUntilAgentHasCaughtUpWithRecovery` failed without the fix.

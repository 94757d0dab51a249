# A paused client committed an intent whose decision was lost

**Found by** a model that built the search for partial transactions, by reading. Another reproduced it in the simulator.

**Symptom.** A client was paused after it had sent the decide of a transfer. A recovery lost the decision and kept the payer's intent, and its search found nothing.
The client resumed, and its resolve debited the payer. Both customers were served, and 10 were missing.

**Cause.** A client's resolve was trusted whatever had happened since its decision. Only the decide checked the transaction's incarnation.

**Fix.** A leader refuses a client's commit of an intent from an earlier incarnation. A node's inquiry resolves it, by the decision or the link that has survived.

**Failed attempt.** A test that delayed the finished resolve request passed without the fix. The client must receive the decision after its pause.

**Cost.** Such an intent stays locked until the inquiry.

**Limit.** A leader of release 0.4.0 accepts the resolve. So does any leader from a node's HTTP gateway, but a recovery needs answers from every node, so none is paused throughout.

**Test.** `TransactionRecoveryTest.commitsIntentOfPausedClientOnlyIfDecisionSurvives`.

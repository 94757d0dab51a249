# The transfer example never credits a payee who has moved

**Found by** a model that tested the [fix of transactions' hints](transaction-hint-sends-parts-abroad.md), before its release.

**Symptom.** The example debited the payer, and its credit failed with `wrong_jurisdiction` without a hint. That transfer then blocked the relay.

**Cause.** That fix omitted the hint in every client if one customer was a resident. The example follows the hint, and chooses another clearing customer there.

**Fix.** Only the HTTP gateway restricts hints. A Java client checks each customer's residence before it sends that part, so following a hint sends no contents to a node abroad.
It behaves as in 0.4.0 again, and its replays always have the first part's result. Changing the example was rejected: other programs would have stayed broken.

**Tests.** `TransactionKeyTest.javaClientGivesHintOfFailedPart`, `TransferIT.paysOnceIfThePayeeMovesAfterAnAbandonedCredit`.

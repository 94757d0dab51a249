# A late statement of a backup agent deadlocks a chain of moves

**Found by** the simulator: a seed that combines all features failed `LIVENESS`.

**Symptom.** All moves of a customer who had moved six times stayed `erasing`. The first waited for "backup in eu", and the others for the first.

**Cause.** A leader repeated `DECISION_ACTIVATE` only while it lacked its agent's statement. The leader of the second move had that statement without the destination's confirmation, as happens when the
statement answers a predecessor's request. It never asked again, and so told the first move's source forever that no later backup existed. The second move cannot finish before the first.

**Fix.** In a jurisdiction with an agent, the leader repeats the decision until the destination confirms, or the move has its receipt.

**Cost.** One message per 1 to 6 s for such a move.

**Test.** `DepartedHistoryTest.releasesFirstSourceAfterNewLeaderHasReceivedStatementForItsPredecessor` times out without the fix. A first test, with an agent that had never started, passed without it,
because such an agent is a holder too.

**A second seed** failed `LIVENESS` because of the simulator. Its agent did one background step per 10 ms, with a drawn slice of 110 bytes, so a purge's rewrite advanced steadily for 23 s. A real agent runs its steps
without a pause, with slices of 1 MiB. In the phase under sustained load, the simulated agent now does up to ten steps per tick. The timeout and the load are unchanged.

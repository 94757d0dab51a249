# An error from a listener stopped the client's timers

**Found by** a model that tested the clients.

**Symptom.** After a `ResultListener` threw an `IOException` or an `AssertionError` for a timed-out request, later
requests neither completed nor timed out.

**Cause.** `ListenerCall` caught only `RuntimeException`. Anything else left the periodic task, which the event loop
then canceled. The isolation check, which is also application code, ran unguarded in the same task.

**Fix.** Both places catch `Throwable` and log its type.

**Test.** `ClientFaultTest.timesOutCallsAfterAListenerAndTheIsolationCheckThrow`.

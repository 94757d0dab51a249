# A retry from a callback livelocked the client

**Found by** a model that tested the clients.

**Symptom.** With 850 concurrent payments, a limit of 1,000 outstanding requests and a callback that resent each
retryable failure, no future had completed after 30 s. Calls of other customers did not time out either.

**Cause.** `ClientCore.flush` looped until no submitted call was left. A call beyond the limit is rejected inline, and
its callback submitted the next one, so the thread never read a response or ran a timer.

**Fix.** A flush starts only the calls that it found. That alone is not enough, because Netty also runs a chain of
ordinary tasks without polling its sockets. So `IoWorker` starts the rest, and calls that its own thread puts into the
inbox, from a scheduled task.

**Test.** `ClientFaultTest.completesCallsThatCallbacksRetryAtTheLimit`.

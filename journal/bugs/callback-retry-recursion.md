# A retry from a callback overflowed the I/O thread's stack

**Found by** a model that tested the clients.

**Symptom.** With a limit of 1,000 outstanding requests, none of a burst of 6,000 payments completed in 25 s.

**Cause.** The fix for an earlier hang put the I/O thread's own calls into the bounded inbox, which rejected them synchronously when full. Only that thread drains it, so each retry recursed.

**Fix.** The I/O thread rejects its own excess calls at its next tick.

**Test.** `ClientFaultTest.completesCallsThatCallbacksRetryAtTheLimit`, with 6,000 calls.

**Cost.** Such a rejection takes up to 10 ms.

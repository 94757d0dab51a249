# A former jurisdiction still answered two new moves with an old receipt

**Found by** a model that tested histories on real processes.

**Symptom.** A move with an epoch from before the departure got `done`. So did one without an epoch, after the customer had
left the destination and returned.

**Cause.** Every lower epoch counted as a repeat, and only the current jurisdiction was compared.

**Fix.** A move keeps the epoch at which it started. The destination reports the attempt that brought the customer, which
must be the departure. A move that version 0.2.0 started, or a recovery reconstructed, has no such epoch; see
`move-without-start-epoch.md`.

**Tests.** `RetryTest.moveWithAnEpochFromBeforeTheDepartureIsNoRepeat` and
`moveIsNoRepeatAfterTheCustomerHasReturnedToItsDestination`.

**Cost.** The new fields `Move.start_epoch` and `LocateReply.arrival_attempt`.

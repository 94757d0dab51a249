# A client that was suspended with both clocks applied a write twice

**Found by** a model that tested histories on real processes.

**Symptom.** A node forwarded a debit without an idempotency key, and was suspended for 125 s before the response arrived.
Its retry was applied again, and answered with 200.

**Cause.** The result of the request id had expired. The leader asked for a new clock reading, and left the decision to the
client, by whose clocks the call was young.

**Fix.** The leader decides, without any clock. The header keeps the highest difference between a stored id's timestamp and
the watermark at which it was stored. That bounds when the result of any id can have expired. From then on, a retry after an
unknown outcome gets `outcome_unknown`, unless its id is newer than all stored ones. This covers clients of 0.2.0 too. Two
ways without a new field were rejected by reasoning. The leader's wall clock fails if the suspended node leads again. The age
of the newest stored id fails if another call of the resumed node arrives first. A write with an idempotency key is protected
for the key's 24 hours, as before.

**Tests.** `WrongClockTest.clientSuspendedWithBothClocksAppliesPaymentOnce`. `retryRunsBehindANewerRequestId` is its control.

**Cost.** The new field `request_offset_millis` of `CustomerHeader` and `FinalState`: 7 bytes per change, and 8 per customer
in the index. If the wall clocks of one customer's clients differ by about 2 minutes or more, a retry after a lost attempt
can end as `outcome_unknown` instead of being executed.

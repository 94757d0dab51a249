# A transaction across customers sees deadlines at two times

**Found by** a model that tested transactions.

**How it showed.** A payment required a record that expired at T, and the absence of another customer's record that expired 150 ms later. Both held at no time, but 6 of 9
payments committed when the last customer's home paused for 290 ms.

**Cause.** Each part judged deadlines when it ran. A lock keeps writes away from a prepared part, but not time.

**Fix.** A prepare returns the earliest deadline of the records that it has read. The decider answers with a conflict once that has passed, and the next attempt sees the record
as expired. The fields are optional, so a client or node of 0.4.0 keeps the bug, and nothing is gated. The decider compares its median clock, not hybrid time, which can be far ahead.

**Test.** `DeadlineOrderTest.refusesTransactionWhosePreparedRecordExpiresBeforeDecision` fails without the fix.

**Cost.** One more attempt if a record that was read expires during the transaction.

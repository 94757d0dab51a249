# New snapshots gave earlier states the keys of later payments

**Found by** a model that tested the fixes of the feed. No release had it: the new snapshots after an upgrade caused it.

**Symptom.** After a seed at a time before the agent's upgrade, some retries of later payments returned their first result, and the balance lacked them.

**Cause.** A snapshot omits newer user records, but has the present system records, and the agent stamped them with the snapshot's time. That was harmless while
each snapshot followed the previous chain's end. A renewal's time is inside that chain.

**Fix.** `CustomerUpdate` stamps a snapshot's records whose version is later than the snapshot's with the time of the customer's present header. It does so in the agent, since the replica may run 0.4.0.
A result that raises no version, such as a failed condition, can still be dated early. It has no effect that a seed could lack.

**Failed attempt.** The first fix omitted those records, since the changes would supply them. Seeds 670, 672, 674, 730 and 737 then lacked keys in the backup: a result without a
write is stored with the version of the next write, so an earlier one looks the same as a later payment.

**Test.** `BackupHistoryTest.renewalGivesNoEarlierStateTheKeyOfALaterPayment`.

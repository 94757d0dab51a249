# New snapshots gave earlier states the keys of later payments

**Found by** a model that tested the fixes of the feed. No release had it: the new snapshots after an upgrade caused it.

**Symptom.** After a seed at a time before the agent's upgrade, some retries of later payments returned their first result, and the balance lacked them.

**Cause.** A snapshot omits newer user records, but has the present system records, and the agent stamped them with the snapshot's time. That was harmless while
each snapshot followed the previous chain's end. A renewal's time is inside that chain.

**Fix.** `CustomerUpdate` stamps a snapshot's records whose version is later than the snapshot's with the time of the customer's present header. It does so in the agent, since the replica may run 0.4.0.
That fix still dated a result early if its commit raised no version, on the wrong guess that such a result has no effect. A model that tested the rolling upgrade showed that a leader of 0.4.0
stores a payment's key like that if the first part only reads: 72 of 2,403 retries replayed a payment that the seed lacked. A renewal's snapshot is now complete only at the customer's last commit of any kind.

**Failed attempt.** The first fix omitted those records, since the changes would supply them. Seeds 670, 672, 674, 730 and 737 then lacked keys in the backup: a result without a
write is stored with the version of the next write, so an earlier one looks the same as a later payment.

**Test.** `BackupHistoryTest.renewalGivesNoEarlierStateTheKeyOfALaterPayment`.

# New snapshots gave earlier states the keys of later payments

**Found by** a model that tested the fixes of the feed. No release had it: the new snapshots after an upgrade caused it.

**Symptom.** After a seed at a time before the agent's upgrade, some retries of later payments returned their first result, and the balance lacked them.

**Cause.** A snapshot omits newer user records, but has the present system records, and the agent stamped them with the snapshot's time. That was harmless while
each snapshot followed the previous chain's end. A renewal's time is inside that chain.

**Fix.** `CustomerUpdate` omits a snapshot's records whose version is later than the snapshot's; the changes supply them. It does so in the agent, since the replica may run 0.4.0.
A result that raises no version, such as a failed condition, can still be dated early. It has no effect that a seed could lack.

**Test.** `BackupHistoryTest.renewalGivesNoEarlierStateTheKeyOfALaterPayment`.

# A recovery decided three cases without proof

**Found by** the model that built [the quarantine](../quarantine.md). Another model reproduced all three.

**Symptoms.** Each needs an id that was created a second time, after a `region recover` had lost its first customer.

- A later recovery erased the first customer for the erasure of the second, if only a receipt, an audit log or data of 0.3.0 showed that erasure.
- A jurisdiction that had erased one of the two answered `customer_not_found` for the other, even if that was released elsewhere. A move to it never ended.
- An erasure was `done` while a quarantined duplicate of its id remained in another jurisdiction.

**Fix.** [The quarantine's entry](../quarantine.md) has the three rules.

**Tests.** `QuarantineRecoveryTest`, `QuarantineIT` and `ForkedHistoryTest`. A model that had not written them checked the changes to existing fault tests.

**A mistake.** When its seed 59 first showed the second fault, `ForkedHistoryTest` was changed to skip such moves. That hid the fault. The test now makes those moves, and
also requires that no jurisdiction denies a customer who is served.

# A recovery gave up an intact copy for a damaged header

**Found by** a model that tested the documented limits on real processes.

**Symptom.** One disk had a flipped bit in a customer's last write, one lacked only that write, and one was empty. After
`region recover` all records of the customer were `records_damaged`. With the first disk empty too, they were served.

**Cause.** A replica that no peer can advance adopts the damaged header, which marks its own records as damaged. That is right
in normal operation, where the older records would be a wrong answer. In a recovery the operator has accepted that loss.

**Fix.** While its partition has a recovery plan, the replica takes the header and keeps its records, with the marks of
[a gap](recovery-serves-mixed-state.md). The damaged replica repairs itself from that copy, and the command lists the customer in
`rolled_back_customers`. If the header was already reconciled, its state may have been served, so the customer gets a gap instead.

We first planned to let the leader reissue the copy. But the leader can be the damaged replica, and it commits nothing until a
follower has merged that customer. Since replicas now decide alone, the leader's acceptance names its intact sequence number, and a
replica with another one copies the records.

**Test.** `DamageRepairTest.recoveryKeepsIntactCopyThatIsOlderThanDamagedOne`.

**Cost.** One more commit before the customer's first request. The preview cannot name these customers, since only a read reveals damage.

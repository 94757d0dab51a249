# The restore of a damaged decider dropped its open decisions

**Found by** a model that tested the [quarantine for unreadable decisions](damaged-decider-locks-other-parts.md).

**Symptom.** A transfer of 100 was confirmed, and the payer's partition went down before the resolve. The payee was damaged on every replica and restored. From 1000 each, 1000 and 1100 were served, even if the decision was readable.

**Cause.** The restore of a customer with lost records cannot wait for its transactions, and it cleared the decisions with the other records. The later inquiry found none, and aborted the debit.

**Fix.** The restore keeps the readable decisions (`SalvagedDecisions`). If it cannot prove that it has all, it stores its commit time in the link horizon (`lost_decisions_time`), and a later restore keeps that time.
An inquiry for an earlier prepare that finds no decision then gets `records_damaged`. The node quarantines the part's customer, and repeats the inquiry with `accepts_lost_decision`, which aborts the part.

**Tests.** In `DamagedDeciderTest`, `restoreKeepsReadableDecision` and `quarantinesOtherPartThatInquiresAfterRestore` failed before.

**Cost.** One more scan of at most 8 MiB in the restore of a customer with open decisions, and one more lookup per inquiry that aborts. Neither was timed. The horizon has a field of level 2.
A part that was prepared before such a restore and never decided is quarantined needlessly.

## Open

The erasure of a damaged decider removes its decisions (`keepsCommittedPartThatInquiresAfterErasure`). No fix was built. An erasure must not wait for another partition's return without intact decisions, and a tombstone has no
records, so the time would need a field in the placement.

By the code, the time is also missing before `upgrade finalize`, because a node of 0.4.0 could never end the refusal. It expires with the horizon after 24 hours, and is not read once the decider has left.

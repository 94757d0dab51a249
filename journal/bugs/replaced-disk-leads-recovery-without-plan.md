# `region recover` waits for ever for a leader that has no plan

**Found by** the simulator: seed 6861 at commit `eae34b58`.

**Symptom.** A move stayed in `copying`. One group of its destination never finished its reconciliation, and the recovery of
the source waited for that group.

**Cause.** A disk was replaced during the recovery. The empty disk joined the incarnation, regained its trust from the two
others and won an election. It had never stored the order, and `Reconciliation` does nothing without the plan. The command
ends with "lost state after the order; repeat the command" for such a disk, but noticed it only if a poll saw it recovering.

**Fix.** `RecoveryProcedure` also ends with that error if a shard of the new incarnation leads a reconciling group without
its plan. The repeated command plans with the new disk. Forbidding that replica to campaign was rejected: it can have the
only log that wins.

**Test.** `DiskLossDuringRecoveryTest`. Without the fix, the run neither ends nor fails within 90 simulated seconds.

**Cost.** None.

# A recovery committed a discarded erasure of a customer under a hold

**Found by** a model that reproduced a limit of this journal in the simulator.

**Symptom.** An isolated leader logged an erasure. The majority discarded it, and added a legal hold. Recovered from that leader's disk, the customer was erased, although the audit log had the hold.

**Cause.** A recovery commits the whole surviving log, and the erasure removed the records before the reconciliation saw any evidence. Only the commit of a move was deferred.

**Fix.** An erasure whose commit no disk shows is deferred too. The reconciliation repeats it if a witness or a file has it. Otherwise the customer is quarantined as `unproven_copy`,
since the erasure may have been acknowledged.

**Test.** `DiscardedErasureRecoveryTest`.

**Cost.** It needs feature level 2, because 0.4.0 does not replay the replaced entry. An erasure that was acknowledged just before the loss can need a second command.

## Not reproduced: a receipt with the wrong disks

A customer moved from eu to us, and on to br, each time with one replica of the source down. Each pair of jurisdictions was then recovered at once, from each combination of copies from before
the moves, during the first and during the second. In all 27 simulated runs, only the true source had a record of a move, and the receipt checker passed.
The destination has [recorded the source](recovery-signs-foreign-move.md) since that limit was written.

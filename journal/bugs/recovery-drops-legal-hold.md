# A recovery dropped a legal hold, and a lost customer was erased under one

**Found by** a model that tested the disclosed limits.

**Symptom.** A hold that was added after the copies was gone after the recovery, although the command had the audit logs. A customer who had arrived with a hold was `lost`,
and its erasure destroyed the only records, in the backup.

**Cause.** The command ignored audited holds, and the log did not state an edit's result. The source forgot the hold at the cutover. The check of holds skipped lost customers.

**Fix.** The audit log records the flags and the commit time after each edit. The source's tombstone keeps `has_holds`, and reports it in the inventory. The reconciliation
sets the newer of both states before the group serves, and adds the name `recovered` if the restored header is older. A lost customer is checked, and lists its holds.

A hold's name is contents, which a client sends only to a resident, so the erasure of a lost customer first needed a restore. Its holds have only the fixed name `recovered`, which is no contents,
so its removal now needs no residence (`HoldAndPurgeRecoveryTest.erasesLostCustomerAfterRemovalOfHoldWithoutRestore`, `LostMovesIT.erasesLostCustomerAfterRemovalOfHold`).

**Open.** A source of release 0.4.0 has cleared `has_holds` at the cutover, so no node has the fact, and only the audit logs show it. The alternative gives every customer who is lost after
such a move a hold that may never have existed. It was not built.

**Limit.** A put without a stated result counts as a hold that blocks moves. The logs of 0.4.0 do not say which hold a removal has named.

**Tests.** `HoldAndPurgeRecoveryTest`, `LostHistoryIT.refusesErasureUnderLostHold`, `LostMovesIT.keepsRecordsOfLostCustomerUnderHold` and `RecoveryEvidenceTest`.

**Cost.** Optional fields in the audit log, the order and the inventory. With holds in the files, the command refuses nodes of 0.4.0.

**Considered for the open case, and not built.** A tombstone of 0.4.0 is the same with and without a hold, so no node can decide. The destination's backup agent has the fact only until it adopts the `lost` header,
which can precede any query. A marker of level 2 for "left without a hold" would give every other lost customer a hold, including all who moved before `upgrade finalize`.

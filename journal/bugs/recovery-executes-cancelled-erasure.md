# A recovery executed a cancelled erasure, although the disk had a later write

**Found by** a model that followed the runbook on real processes.

**Symptom.** An isolated leader logged an erasure, which timed out. The majority re-homed the customer, which cancels it. The old
leader received a later deposit in the new home's log, and the other two disks were lost. After `region recover` the customer did
not exist, and no list named it.

**Cause.** The recovery elects the surviving log and commits all of it. The erasure cleared the records, and `GapRepair` then
superseded the deposit.

**Fix.** Committed generations never decrease. So a change with a later leader's sequence number and a lower generation proves that
the erasure was discarded, and with it the rest of its log. A leader that a recovery elects searches its other logs and held changes
for that proof (`DiscardedTombstones`), and truncates its log before its first entry. This covers the commit of a move too. The
customer then has a listed gap, and its records and the deposit can be exported.

Only entries of the log's last term are examined, since an earlier recovery may have committed older ones. For those, or if only
another disk has the proof, the records are cleared. `GapRepair` then replaces the erasure by a loss, which is listed and has no receipt.

We rejected skipping the erasure when it is applied: replicas apply the three logs in different orders, and would disagree.

**Tests.** `DiscardedEntryRecoveryTest.keepsRecordsIfSurvivingWriteDisprovesErasure` and `GapRepairTest`.

**Cost.** A forced election reads the partition's uncommitted entries. An erasure that no surviving change disproves still takes
effect, since it may have been acknowledged. Logs from before 0.3.0 have no sequence offsets, and so no such proof.

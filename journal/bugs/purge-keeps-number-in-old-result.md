# A purge kept a deleted number in a result of release 0.3.0

**Found by** a model that tested upgrades.

**Symptom.** On 0.3.0, a keyed write also read a card number. After the upgrade, the record's deletion and a purge, every store had the number, and a replay returned it.

**Cause.** Results of 0.3.0 lack `has_get`, so the rewrite took every number in them for the sum of an add.

**Fix.** New results say that they have no get. In an older one, a number counts as a sum only if it has the transaction's version and follows no put.
All replicas must rewrite alike, so the leader marks the purge when it starts it, from level 2 on.

**Cost.** Two bytes per keyed result. After a purge, the repeat of a write of 0.4.0 or earlier that has a put before an add gets `outcome_unknown`, not its sum.

**Limit.** A purge from before `upgrade finalize` keeps the number. A second purge erases it (`PurgeBeforeFinalizeTest`).
No fix covers a jurisdiction in which 0.4.0 still runs: its leader commits the purge, and its replicas rewrite and sign, by the old rule. For upgraded nodes before the finalization, one design was examined and not built.
The leader would overwrite such results by an ordinary change before the commit. With the record's old version, a delta copy would miss that change. With a new one, a restore could
drop the key and keep its effect.

**Test.** `PurgeAfterUpgradeIT`.

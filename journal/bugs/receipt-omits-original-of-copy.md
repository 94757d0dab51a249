# A receipt omitted the original of a copied disk

**Found by** a model that read the runbook, which only warned of it.

**Symptom.** Two regions were recovered from copies beside an intact third one. Erasures were `done` while the originals held the records.

**Cause.** A copy has the disk id of its original, so its statement counted for both. A region's only node got no
[placeholder](recovery-forgets-replacement-disk.md) beside an intact region, because that region knows all of its disk ids.

**Fix.** That exemption now holds only for a node on a disk with a new id. `region recover` says that a placeholder covers the originals.

**Rejected.** A new id for each copy: a block-level copy is recognized only by a peer, after the start, and the restored replica would hold
data without being a holder.

**Tests.** `CopiedDiskRecoveryTest` and `RestoredDeploymentIT`. The simulator's `ReceiptChecker` requires a retired placeholder for each disk
that a disaster has rolled back in a jurisdiction of three nodes, and finds the planted bug `RECOVERY_OMITS_ORIGINAL_OF_COPY`.

**Limit.** A copy that catches up from a trusted quorum needs no recovery. A [later fix](receipt-omits-original-of-single-copy.md) covers it.

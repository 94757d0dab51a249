# Full disks in two regions blocked a revocation

**Found by** a model that followed the runbook.

**Symptom.** With two full volumes, `cert revoke` and `node add` failed with "the catalog did not answer", and the user
kept reading.

**Cause.** An edit of the map was an ordinary write, which needs free space in two regions. A node also read the map's
version only in the transaction that writes its report.

**Fix.** Catalog writes other than reports are admitted like erasures, into the logs' preallocated space. A node whose
report fails still reads the map. The error of a refused command has the catalog's reason.

Admitting the reports too was rejected without a trial. Each node writes one per second, so they would use up the space that
revocations and erasures need.

**Test.** `FullDiskCatalogTest.revocationReachesEveryNode`. Its first version waited 60 s before the revocation, and still failed after the fix.
That is the first open case below. The records of the steady clock were a wrong guess at its cause.

**Cost.** One more read after each failed report.

**Still open**, each with a test in `FullDiskCatalogTest` that is expected to fail:

- Once two logs have only their reserve left, edits are refused, like erasures. While a checkpoint lacks space, even an idle log gets there,
  because it stores the durable positions of peers and witnessed disks. The simulator's small logs took about 32 s; real ones were not measured.
  Those records reveal a rolled-back disk, so they were kept. Edits would need a bounded share of the reserve.
- The balancer needs reports, so an added node gets no replica until two regions have space.

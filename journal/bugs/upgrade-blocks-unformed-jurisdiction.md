# A jurisdiction that had not formed before the upgrade could never form

**Found by** a model that tested the upgrade by the changelog, on real processes. Only the title of its report remained, so the cases below are
derived from the code.

**Symptom.** Under 0.2.0, one node of a new jurisdiction had started. After the upgrade the jurisdiction answered 503 for good, if that node had been
emptied since, or had first started without `--bootstrap`. On its original, bootstrapped disk it formed.

**Cause.** A witness of 0.2.0 also recorded empty disks. 0.3.0 read each record as proof of lost state, and [refused the bootstrap](repeated-bootstrap.md).

**Fix.** The record now [says whether the disk had state](upgrade-distrusts-second-installation.md). A partition needed all three of its nodes to
form, so records without that field prevent the bootstrap only if the witnesses know another disk or lineage of each of the three.

Ignoring the earlier records was rejected: three nodes that lose their volumes at the upgrade, with `--bootstrap` left in the command line, would found
the jurisdiction again. Their positions are no evidence either, since an empty shard's log grows with the reports that it witnesses.

**Limits.** If all three nodes had started under 0.2.0 without meeting, and all three disks are replaced, the records equal those of a lost jurisdiction, and
the bootstrap is refused. The upgrade steps therefore say to keep these directories. Conversely, a jurisdiction that loses its disks before its first start
with 0.3.0 can be founded again, as in 0.2.0, if neither witness of one of its nodes remembers another disk.
An [operator's confirmation](restart-forgets-refused-bootstrap.md) has since replaced this rule, and removed both limits.

**Tests.** In `BootstrapTest`: `jurisdictionThatNeverFormedBeforeUpgradeCanBootstrapOnOtherDisks` and `jurisdictionThatMayHaveFormedBeforeUpgradeCreatesNoPartition`.

**Cost.** One field in the witness's reply, and one in the bootstrap reply.

# `status` promised to survive a region loss before the catalog was rebuilt

**Found by** a model that followed the runbook.

**Symptom.** A node was rebuilt on an empty disk, and a second region was stopped as soon as `survives_region_loss` was true.
The catalog then had no leader, so `region replace` was refused.

**Cause.** `JurisdictionHealth` left the catalog's partition out of the checks for caught-up voters and for free space.

**Fix.** Both checks include it.

**Test.** `ShardReportsTest.survivesNoRegionLossWhileCatalogLacksCaughtUpVoter`.

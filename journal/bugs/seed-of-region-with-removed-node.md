# A seed of a region with a removed node was empty

**Found by** a model that tested the runbook.

**Symptom.** After `node remove --dead`, `backup seed` reported 0 customers for that region with exit code 0, and `region recover` found no intact replica.

**Cause.** That command writes `cluster.json` before any replica has moved, so the file gave the new node no partition.

**Fix.** `ShardSeeder` refuses such a region, and says to seed another.

**Cost.** None. The region still cannot be the seed.

**Test.** `SeedConsistencyTest.refusesRegionWhoseReplicasAreOnRemovedNode` failed without the fix.

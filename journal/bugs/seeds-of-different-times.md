# Seeds of different times in one region halved transfers

**Found by** a model that tested the backups. It seeded two nodes of one region at two times, with transfers between them. The recovery succeeded, and the balances did not add up.

**Cause.** Only heartbeats compared the seeds' times, and the nodes of one region share no partition.

**Fix.** Each shard reports its seed's time, and `region recover` refuses different times, or a seed beside other data, before its first order. The field is optional, so a node of 0.4.0 is not compared.
A shard clears the time when it starts the recovery, so the check ends once every seeded shard has stored an order; otherwise an interrupted run could not be repeated.

**Test.** `SeedConsistencyTest.detectsSeedsOfDifferentTimesInOneRegion`.

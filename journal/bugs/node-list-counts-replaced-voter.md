# `node list` counted a replaced replica as a voter

**Found by** a model that read the code. A unit test confirmed it.

**Symptom.** While a replica move was unfinished in the map, its source counted as the voter although the groups had promoted the target.

**Cause.** The count came from the map's oldest replica of each region.

**Fix.** A node votes in a partition if the leader of any of its groups says so. The map counts only where no leader answers.

**Test.** `ShardReportsTest.countsNoPartitionWhoseLeadersHaveReplacedTheNode`.

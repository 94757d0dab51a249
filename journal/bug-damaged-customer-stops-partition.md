# One damaged customer stops the writes of its partition (open)

**Found by** a model that tested the known limits.

**Symptom.** One replica was down, one lagged, and a customer was damaged on the third. Writes of the partition's other
customers failed until the first returned, while `status` often reported `accepts_writes`.

**Cause.** The lagging replica acknowledges nothing before its merge ends, and the merge waits for an intact copy.
`JurisdictionHealth` counts reachable replicas with free space, and each newly elected leader counts until its first
commit times out.

**Fix.** Not fixed, and not attempted. Adopting the damaged header would let the replica acknowledge a write that it
lacks. The merge needs a durable mark for a missing customer that also keeps the third replica's log.

**Test.** `DamagedPartitionTest`, whose two tests are expected to fail.

# Misleading advice beside full disks

**Found by** a model that tested drains of full nodes. The fixes have unit tests, and were not rerun on real processes.

## `status` asked to retire a released disk

**Symptom.** After a drain and a removal, `status` said that erasures wait for the removed node's disk. They did not.

**Cause.** Another full node [never applied the release](lagging-node-blocks-drain.md), and `status` merged the holders of all shards.

**Fix.** For that advice, the holders of a full shard are ignored if other shards lead all its groups. Erasures wait only for a leader's holders.
`disk list` still shows the disk until the full node catches up.

**Test.** `ShardReportsTest.asksToRetireNoDiskThatOnlyFullShardListsBesideItsLeaders`.

## A drain blamed only the catalog

**Symptom.** With two full regions, a drain whose target was too small said that it waited for the catalog to store reports.

**Cause.** The balancer then works from refused reports in the leader's memory. The operator's command reads only stored ones, so it cannot know the target's free space.

**Fix.** The message also names what the balancer needs of a target. It still cannot say how much space is missing.

**Test.** `MapEditsTest.callsNoNodeDownWhileCatalogStoresNoReports`.

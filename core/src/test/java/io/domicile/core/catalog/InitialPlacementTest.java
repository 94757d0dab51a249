package io.domicile.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Topology.Node;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;

class InitialPlacementTest {
    @Property(tries = 40, shrinking = ShrinkingMode.OFF)
    void balancerMovesNothing(
            @ForAll @IntRange(min = 1, max = 7) int nodesPerRegion,
            @ForAll @IntRange(min = 1, max = 5) int shardCount,
            @ForAll @IntRange(max = 100) int extraPartitionCount,
            @ForAll boolean isIdle) {
        int partitionCount = nodesPerRegion * shardCount + extraPartitionCount;
        ModelCluster cluster = ModelCluster.createPlaced(nodesPerRegion, shardCount, partitionCount, 1);
        cluster.workRates = partition -> isIdle || partition == partitionCount ? 0 : 5_000;

        cluster.runSeconds(60);

        assertThat(cluster.moveCount).isZero();
        for (int shard = 0; shard < shardCount; shard++) {
            int shardIndex = shard;
            List<Long> counts = cluster.listRunningNodes(1).stream()
                    .map(node -> sumCounts(
                            cluster.countSharedPartitions(node, shardIndex, 0).values()))
                    .toList();
            assertThat(Collections.max(counts) - Collections.min(counts)).isLessThanOrEqualTo(1);
        }
    }

    @Property(tries = 150, shrinking = ShrinkingMode.OFF)
    void spreadsEachShardEvenlyOverUpToFourPeers(
            @ForAll @IntRange(min = 1, max = 12) int nodesPerRegion,
            @ForAll @IntRange(min = 6, max = 18) int partitionsPerShard) {
        ModelCluster cluster = ModelCluster.createPlaced(nodesPerRegion, 2, 2 * nodesPerRegion * partitionsPerShard, 1);
        int peerCount = Math.min(4, nodesPerRegion);

        assertThat(listSharedCounts(cluster)).allSatisfy(counts -> {
            assertThat(counts).hasSize(peerCount);
            assertThat(Collections.max(counts)).isLessThanOrEqualTo(Math.ceilDiv(partitionsPerShard, peerCount) + 1L);
        });
        for (Node node : cluster.listRunningNodes(1)) {
            long evenCount = cluster.topology.listPartitions(node.id()).stream()
                    .filter(partition -> partition % 2 == 1 && partition / 2 % 2 == 0)
                    .count();
            assertThat(evenCount)
                    .as("partitions with an even ordinal")
                    .isBetween(partitionsPerShard / 2L, (partitionsPerShard + 1) / 2L);
        }
    }

    @Property(tries = 6, seed = "1", shrinking = ShrinkingMode.OFF)
    void growthAndDrainKeepTheSpread(@ForAll @IntRange(min = 4, max = 8) int nodesPerRegion, @ForAll long seed) {
        ModelCluster cluster = ModelCluster.createPlaced(nodesPerRegion, 2, 2 * nodesPerRegion * 8, seed);
        IntStream.range(0, 6).forEach(index -> cluster.addNode(index % 3));
        cluster.runUntilStable();
        cluster.editMap(topology -> MapEdits.drainNode(topology, "eu-1-0"));
        cluster.runUntilStable();

        List<Collection<Long>> shards = listSharedCounts(cluster).stream()
                .filter(counts -> !counts.isEmpty())
                .toList();
        assertThat(shards).allSatisfy(counts -> assertThat(counts).hasSizeGreaterThan(1));
        assertThat(shards.stream().mapToInt(Collection::size).average().orElseThrow())
                .isBetween(3.5, 4.5);
    }

    /** Has one element per shard and other region: the number of partitions that the shard shares with each peer there. */
    private static List<Collection<Long>> listSharedCounts(ModelCluster cluster) {
        List<Collection<Long>> result = new ArrayList<>();
        for (int region = 0; region < 3; region++) {
            for (Node node : cluster.listRunningNodes(region)) {
                for (int shard = 0; shard < cluster.topology.shardCount(); shard++) {
                    result.add(cluster.countSharedPartitions(node, shard, (region + 1) % 3)
                            .values());
                    result.add(cluster.countSharedPartitions(node, shard, (region + 2) % 3)
                            .values());
                }
            }
        }
        return result;
    }

    private static long sumCounts(Collection<Long> counts) {
        return counts.stream().mapToLong(Long::longValue).sum();
    }
}

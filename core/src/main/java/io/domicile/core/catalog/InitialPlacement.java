package io.domicile.core.catalog;

import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Jurisdiction;
import io.domicile.protocol.Topology.Node;
import io.domicile.protocol.Topology.Replica;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Places the replicas of a new jurisdiction. Within a region, the replica counts of nodes differ by at most 1, and so do
 * those of the shards with one index, so the {@link Balancer} moves nothing.
 *
 * <p>A shard's partitions are assigned in rounds of one per node. Each round rotates the regions' node lists by other
 * offsets, which spreads a shard over {@link #PEERS_PER_REGION} peers in each other region.
 */
public final class InitialPlacement {
    /** More peers spread a slow node's leaderships further, but each adds a connection and divides the batches. */
    static final int PEERS_PER_REGION = 4;

    private InitialPlacement() {}

    /** Returns {@code map} with its replicas listed. It must have version 0. */
    public static Jurisdiction placeReplicas(Topology topology, Jurisdiction map) {
        int maxNodeCount = map.regions().stream()
                .mapToInt(region -> region.nodes().size())
                .max()
                .orElseThrow();
        if (maxNodeCount == 1) {
            return map;
        }
        int minNodeCount = map.regions().stream()
                .mapToInt(region -> region.nodes().size())
                .min()
                .orElseThrow();
        List<int[]> offsets = computeOffsets(
                maxNodeCount, Math.ceilDiv(topology.partitionCount(), topology.shardCount() * minNodeCount));
        List<List<Replica>> replicas = new ArrayList<>();
        IntStream.rangeClosed(0, topology.getCatalogPartition()).forEach(_ -> replicas.add(new ArrayList<>()));
        for (int region = 0; region < Topology.REGION_COUNT; region++) {
            List<Node> nodes = map.regions().get(region).nodes();
            // The incomplete rounds of all shards continue one sequence of nodes, and the catalog ends it.
            int remainderCount = 0;
            for (int shard = 0; shard < topology.shardCount(); shard++) {
                List<Integer> partitions = listPartitions(topology, shard);
                for (int index = 0; index < partitions.size(); index++) {
                    int round = index / nodes.size();
                    int position = round < partitions.size() / nodes.size()
                            ? index + offsets.get(round)[region]
                            : remainderCount++;
                    replicas.get(partitions.get(index)).add(createReplica(nodes, position, region));
                }
            }
            replicas.getLast().add(createReplica(nodes, remainderCount, region));
        }
        return map.withReplicas(replicas.stream().map(List::copyOf).toList());
    }

    private static Replica createReplica(List<Node> nodes, int position, int region) {
        return new Replica(region + 1, nodes.get(position % nodes.size()).id(), region);
    }

    /** A partition's ordinal on its shard selects the region that takes over by its parity, so each node needs both parities. */
    private static List<Integer> listPartitions(Topology topology, int shard) {
        return IntStream.iterate(
                        shard, index -> index < topology.partitionCount(), index -> index + topology.shardCount())
                .boxed()
                .sorted(Comparator.comparingInt(index -> index / topology.shardCount() % 2))
                .toList();
    }

    /** Returns each round's offsets by region. The difference of two regions' offsets selects the peer. */
    private static List<int[]> computeOffsets(int nodeCount, int roundCount) {
        List<int[]> candidates = new ArrayList<>();
        for (int second = 0; second < PEERS_PER_REGION; second++) {
            for (int third = Math.max(0, second - 1); third < Math.min(PEERS_PER_REGION, second + 3); third++) {
                candidates.add(new int[] {0, second, third});
            }
        }
        int[][] peerUseCounts = new int[Topology.REGION_COUNT][nodeCount];
        List<int[]> offsets = new ArrayList<>();
        while (offsets.size() < roundCount) {
            int[] selected = Collections.min(
                    candidates,
                    Comparator.comparingInt(candidate -> IntStream.range(0, Topology.REGION_COUNT)
                            .map(region -> peerUseCounts[region][computeDifference(candidate, region, nodeCount)])
                            .sum()));
            for (int region = 0; region < Topology.REGION_COUNT; region++) {
                peerUseCounts[region][computeDifference(selected, region, nodeCount)]++;
            }
            offsets.add(selected);
        }
        return offsets;
    }

    private static int computeDifference(int[] offsets, int region, int nodeCount) {
        return Math.floorMod(offsets[(region + 1) % Topology.REGION_COUNT] - offsets[region], nodeCount);
    }
}

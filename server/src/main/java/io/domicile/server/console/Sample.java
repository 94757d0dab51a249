package io.domicile.server.console;

import io.domicile.client.ShardReport;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.server.admin.DiskState;
import io.domicile.server.admin.JurisdictionHealth;
import io.domicile.server.pki.MoveJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The state of one jurisdiction at one time. Counts are cumulative, and the page computes rates from two samples.
 *
 * @param observer the node that asked the shards
 * @param timeMillis when the shards were asked
 * @param moves the oldest unfinished moves, and then the latest finished ones
 */
record Sample(
        String observer,
        long timeMillis,
        JurisdictionHealth health,
        List<DiskState> disksToRetire,
        int groupsPerHome,
        List<Region> regions,
        int unfinishedMoveCount,
        List<MoveJson> moves) {
    /**
     * One region.
     *
     * @param leaderCounts the groups that are led in this region, by the index of their home
     * @param nodes the nodes whose shards all responded
     */
    record Region(String name, int nodeCount, int[] leaderCounts, List<Node> nodes) {}

    /** The sums over the shards of one node. */
    record Node(
            String name,
            long startedAtMillis,
            long served,
            long refused,
            long electionsWon,
            long handoversWon,
            List<Long> readLatencyCounts,
            List<Long> writeLatencyCounts) {}

    static List<Region> summarizeRegions(Topology topology, String jurisdiction, List<ShardReport> reports) {
        int[][] leaderCounts = countLeaders(topology, reports);
        List<Region> regions = new ArrayList<>();
        for (Topology.Region region :
                topology.findJurisdiction(jurisdiction).orElseThrow().regions()) {
            Map<String, List<ShardStatus>> shardsByNode = new HashMap<>();
            for (ShardReport report : reports) {
                if (report.region().equals(region.name())) {
                    List<ShardStatus> shards = shardsByNode.computeIfAbsent(report.nodeName(), _ -> new ArrayList<>());
                    report.status().ifPresent(shards::add);
                }
            }
            List<Node> nodes = shardsByNode.entrySet().stream()
                    .filter(entry -> entry.getValue().size() == topology.shardCount())
                    .map(entry -> summarizeNode(entry.getKey(), entry.getValue()))
                    .toList();
            regions.add(new Region(region.name(), shardsByNode.size(), leaderCounts[regions.size()], nodes));
        }
        return regions;
    }

    /** A deposed leader may still name itself, so only the highest term of each group counts. */
    private static int[][] countLeaders(Topology topology, List<ShardReport> reports) {
        Map<List<Integer>, GroupStatus> leaders = new HashMap<>();
        reports.stream()
                .flatMap(report -> report.status().stream())
                .flatMap(status -> status.getGroupsList().stream())
                .filter(group -> group.getLeading() && group.getPartition() != topology.getCatalogPartition())
                .forEach(group -> leaders.merge(
                        List.of(group.getPartition(), group.getHome()),
                        group,
                        (first, second) -> first.getTerm() > second.getTerm() ? first : second));
        int[][] counts = new int[Topology.REGION_COUNT][Topology.REGION_COUNT];
        leaders.values().forEach(group -> counts[group.getLeaderRegion()][group.getHome()]++);
        return counts;
    }

    private static Node summarizeNode(String name, List<ShardStatus> shards) {
        return new Node(
                name,
                shards.getFirst().getNodeCosts().getStartedAtMillis(),
                sumCounter(shards, "operations_served"),
                sumCounter(shards, "operations_refused"),
                sumCounter(shards, "elections_won"),
                sumCounter(shards, "handovers_won"),
                sumBuckets(shards, ShardStatus::getReadLatencyCountsList),
                sumBuckets(shards, ShardStatus::getWriteLatencyCountsList));
    }

    private static long sumCounter(List<ShardStatus> shards, String name) {
        return shards.stream()
                .mapToLong(shard -> shard.getCountersOrDefault(name, 0))
                .sum();
    }

    private static List<Long> sumBuckets(List<ShardStatus> shards, Function<ShardStatus, List<Long>> getBuckets) {
        return IntStream.range(0, getBuckets.apply(shards.getFirst()).size())
                .mapToObj(index -> shards.stream()
                        .mapToLong(shard -> getBuckets.apply(shard).get(index))
                        .sum())
                .toList();
    }
}

package io.domicile.cli.health;

import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.ShardReport;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The state of one jurisdiction, as its shards report it.
 *
 * @param serving every group has a leader that a majority of its replicas follows
 * @param survivesRegionLoss it serves, and every replica is reachable and caught up
 * @param servingGroupCount the groups that have such a leader
 * @param homeLeaderCount the serving groups whose leader is in their home region
 */
public record JurisdictionHealth(
        String name,
        boolean serving,
        boolean survivesRegionLoss,
        int groupCount,
        int servingGroupCount,
        int homeLeaderCount,
        List<NodeHealth> nodes) {
    private static final int MAJORITY = Topology.REGION_COUNT / 2 + 1;

    /** One replica's belief about who leads its group. */
    private record Leadership(int partition, int home, long term, int leaderRegion) {}

    /** Asks every shard of the client's jurisdiction. The client needs role admin. */
    public static CompletableFuture<JurisdictionHealth> fetch(DomicileClient client) {
        return client.getShardReports()
                .thenApply(reports -> create(client.getTopology(), client.getJurisdiction(), reports));
    }

    /** Throws the error of a report whose shard refused the caller, so that it is not mistaken for an outage. */
    private static void requirePermission(List<ShardReport> reports) {
        for (ShardReport report : reports) {
            DomicileException error = report.error().orElse(null);
            if (error != null && error.getCode() == ErrorCode.PERMISSION_DENIED) {
                throw error;
            }
        }
    }

    /** Summarizes {@code reports}. A shard without a report counts as unreachable. */
    public static JurisdictionHealth create(Topology topology, String jurisdiction, List<ShardReport> reports) {
        requirePermission(reports);
        List<NodeHealth> nodes = new ArrayList<>();
        for (Topology.Location location : topology.listRegions()) {
            if (location.jurisdiction().name().equals(jurisdiction)) {
                for (Topology.Node node : location.getRegion().nodes()) {
                    nodes.add(NodeHealth.create(topology, location, node, reports));
                }
            }
        }
        List<Leadership> leaderships = listConfirmedLeaderships(topology, reports).stream()
                .filter(each -> each.partition() != topology.getCatalogPartition())
                .toList();
        int groupCount = topology.partitionCount() * Topology.REGION_COUNT;
        boolean serving = leaderships.size() == groupCount;
        return new JurisdictionHealth(
                jurisdiction,
                serving,
                serving && nodes.stream().allMatch(NodeHealth::isUp),
                groupCount,
                leaderships.size(),
                (int) leaderships.stream()
                        .filter(each -> each.leaderRegion() == each.home())
                        .count(),
                nodes);
    }

    /** Returns what is left to repair or hand over. */
    public List<String> listProblems() {
        List<String> problems = new ArrayList<>();
        nodes.stream().filter(node -> !node.isUp()).forEach(node -> problems.add(node.name() + " " + node.state()));
        if (!serving) {
            problems.add("%d of %d groups without a leader".formatted(groupCount - servingGroupCount, groupCount));
        }
        if (homeLeaderCount < servingGroupCount) {
            problems.add("%d groups led outside their home region".formatted(servingGroupCount - homeLeaderCount));
        }
        return problems;
    }

    /** Followers may still name a dead leader, and a cut-off leader may still name itself, so both must agree. */
    private static List<Leadership> listConfirmedLeaderships(Topology topology, List<ShardReport> reports) {
        Map<Leadership, List<Integer>> regionsByLeadership = new HashMap<>();
        for (ShardReport report : reports) {
            int regionIndex = topology.findRegion(report.region()).orElseThrow().regionIndex();
            for (GroupStatus group : report.status().stream()
                    .flatMap(status -> status.getGroupsList().stream())
                    .toList()) {
                if (group.hasLeaderRegion() && !group.getRecovering()) {
                    Leadership leadership = new Leadership(
                            group.getPartition(), group.getHome(), group.getTerm(), group.getLeaderRegion());
                    regionsByLeadership
                            .computeIfAbsent(leadership, _ -> new ArrayList<>())
                            .add(regionIndex);
                }
            }
        }
        return regionsByLeadership.entrySet().stream()
                .filter(entry -> entry.getValue().size() >= MAJORITY
                        && entry.getValue().contains(entry.getKey().leaderRegion()))
                .map(Map.Entry::getKey)
                .toList();
    }
}

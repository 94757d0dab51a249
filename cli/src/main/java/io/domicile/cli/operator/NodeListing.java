package io.domicile.cli.operator;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Polling;
import io.domicile.cli.console.Table;
import io.domicile.client.ShardReport;
import io.domicile.core.catalog.NodeCapacity;
import io.domicile.protocol.wire.ReplicaReport;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.admin.JurisdictionHealth;
import io.domicile.server.admin.NodeHealth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The result of {@code node list}. Only the capacities need a catalog. */
record NodeListing(List<Row> nodes) {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

    /**
     * One node.
     *
     * @param workPerSecond requests executed plus entries applied
     * @param capacityPercent null if the catalog is unavailable
     */
    record Row(
            @JsonUnwrapped NodeHealth health,
            long workPerSecond,
            @Nullable Integer capacityPercent,
            boolean capacityManual) {}

    private record ReplicaKey(String node, int partition, int replicaId) {}

    /** Asks all nodes twice, to measure their load. */
    static NodeListing fetchListing(Router router, Console console) {
        List<JurisdictionReports> first = JurisdictionReports.fetchAll(router);
        // A fetch ends with the timeouts of the silent nodes, so the answers are as far apart as the two ends.
        long firstNanos = System.nanoTime();
        Polling.sleep(SAMPLE_INTERVAL);
        List<JurisdictionReports> second = JurisdictionReports.fetchAll(router);
        double elapsedSeconds = (System.nanoTime() - firstNanos) / 1e9;
        JurisdictionReports.printConnectionErrors(second, console);

        Map<ReplicaKey, Long> firstCounts = collectWorkCounts(first);
        Map<String, Long> workByNode = new HashMap<>();
        collectWorkCounts(second)
                .forEach((key, count) -> workByNode.merge(
                        key.node(), Math.max(0, count - firstCounts.getOrDefault(key, count)), Long::sum));
        List<Row> rows = new ArrayList<>();
        for (JurisdictionReports reports : second) {
            Optional<Map<Integer, NodeCapacity>> capacities = fetchCapacities(router, reports.health(), console);
            for (NodeHealth node : reports.health().nodes()) {
                Optional<NodeCapacity> capacity = capacities.map(stored -> NodeCapacity.getOrDefault(
                        stored, router.findNode(node.name()).id()));
                rows.add(new Row(
                        node,
                        Math.round(workByNode.getOrDefault(node.name(), 0L) / elapsedSeconds),
                        capacity.map(NodeCapacity::percent).orElse(null),
                        capacity.filter(NodeCapacity::manual).isPresent()));
            }
        }
        return new NodeListing(rows);
    }

    static String formatCapacity(@Nullable Integer percent, boolean isManual) {
        return percent == null ? "-" : percent + (isManual ? "% (manual)" : "%");
    }

    private static Optional<Map<Integer, NodeCapacity>> fetchCapacities(
            Router router, JurisdictionHealth health, Console console) {
        if (!health.catalogAvailable()) {
            return Optional.empty();
        }
        try {
            return Optional.of(router.getAdminClient(health.name())
                    .executeRequest(new AdminRequest.ReadCapacities(), AdminRequest.Capacities.class)
                    .nodes());
        } catch (CommandException e) {
            console.printProgress("warning: no capacities of jurisdiction " + health.name() + ": " + e.getMessage());
            return Optional.empty();
        }
    }

    Table formatTable() {
        Table table = new Table("NODE", "REGION", "ENDPOINT", "STATE", "REPLICAS", "GROUPS LED", "WORK/S", "CAPACITY");
        for (Row row : nodes) {
            NodeHealth node = row.health();
            table.addRow(
                    node.name(),
                    node.region(),
                    node.endpoint(),
                    node.state() + (node.draining() ? ", draining" : ""),
                    node.replicaCount(),
                    node.leaderCount(),
                    row.workPerSecond(),
                    formatCapacity(row.capacityPercent(), row.capacityManual()));
        }
        return table;
    }

    private static Map<ReplicaKey, Long> collectWorkCounts(List<JurisdictionReports> all) {
        Map<ReplicaKey, Long> counts = new HashMap<>();
        for (ShardReport report :
                all.stream().flatMap(each -> each.reports().stream()).toList()) {
            for (ReplicaReport replica : report.status().stream()
                    .flatMap(status -> status.getReplicasList().stream())
                    .toList()) {
                counts.put(
                        new ReplicaKey(report.nodeName(), replica.getPartition(), replica.getReplicaId()),
                        replica.getWorkCount());
            }
        }
        return counts;
    }
}

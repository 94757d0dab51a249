package io.domicile.cli.operator;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Polling;
import io.domicile.cli.console.Table;
import io.domicile.client.ShardReport;
import io.domicile.protocol.wire.ReplicaReport;
import io.domicile.server.admin.NodeHealth;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The result of {@code node list}. It comes from the nodes themselves, so it needs no catalog. */
record NodeListing(List<Row> nodes) {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

    /**
     * One node.
     *
     * @param workPerSecond requests executed plus entries applied
     */
    record Row(@JsonUnwrapped NodeHealth health, long workPerSecond) {}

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
        return new NodeListing(second.stream()
                .flatMap(reports -> reports.health().nodes().stream())
                .map(node -> new Row(node, Math.round(workByNode.getOrDefault(node.name(), 0L) / elapsedSeconds)))
                .toList());
    }

    Table formatTable() {
        Table table = new Table("NODE", "REGION", "ENDPOINT", "STATE", "REPLICAS", "GROUPS LED", "WORK/S");
        for (Row row : nodes) {
            NodeHealth node = row.health();
            table.addRow(
                    node.name(),
                    node.region(),
                    node.endpoint(),
                    node.state() + (node.draining() ? ", draining" : ""),
                    node.replicaCount(),
                    node.leaderCount(),
                    row.workPerSecond());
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

package io.domicile.core.catalog;

import io.domicile.protocol.wire.NodeReport;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a {@link NodeMonitor} has concluded about the nodes of one jurisdiction. A node that has been silent for less
 * than the dead node delay is neither live nor dead.
 *
 * @param reports the latest report of each node, however old
 * @param workRates requests and entries per second, smoothed
 * @param observedMillis how long the monitor has been able to read the reports
 */
public record ClusterView(
        Set<Integer> liveNodeIds,
        Set<Integer> deadNodeIds,
        List<NodeReport> reports,
        Map<Slot, Double> workRates,
        long observedMillis) {
    /** One region's share of a partition. Its load stays the same when the replica moves to another node. */
    public record Slot(int partition, int region) {}

    public boolean isLive(int nodeId) {
        return liveNodeIds.contains(nodeId);
    }

    public double getWorkRate(int partition, int region) {
        return workRates.getOrDefault(new Slot(partition, region), 0.0);
    }

    /** Returns whether a live node lists a disk of {@code nodeId} as holding data. */
    public boolean isHolder(int nodeId) {
        return reports.stream()
                .anyMatch(report -> isLive(report.getNodeId())
                        && report.getHolderNodeIdsList().contains(nodeId));
    }
}

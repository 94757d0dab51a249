package io.domicile.core.catalog;

import io.domicile.protocol.wire.NodeReport;
import io.domicile.protocol.wire.ReplicaReport;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides whether a node's disk has room for another replica. Partitions are equal digest ranges, so the mean size of the
 * reported replicas estimates the size of each.
 */
final class DiskBudget {
    /** Space for the write-ahead logs and the checkpoints in progress. */
    static final long MIN_RESERVE_BYTES = 1L << 30;

    /** A node also keeps this fraction of its data free, for growth and for replicas above the mean. */
    private static final int RESERVE_DIVISOR = 10;

    /** A move for balance also needs room for this long at the present growth. */
    private static final long GROWTH_SECONDS = 3_600;

    private final Map<Integer, NodeReport> reports = new HashMap<>();
    private final long meanReplicaBytes;
    private final long replicaGrowthBytes;

    DiskBudget(ClusterView view) {
        long storedBytes = 0;
        long voterCount = 0;
        for (NodeReport report : view.reports()) {
            reports.put(report.getNodeId(), report);
            storedBytes += report.getStoredBytes();
            voterCount += report.getReplicasList().stream()
                    .filter(ReplicaReport::getVoting)
                    .count();
        }
        meanReplicaBytes = storedBytes / Math.max(1, voterCount);
        replicaGrowthBytes = Math.round(view.rates().replicaGrowthBytesPerSecond() * GROWTH_SECONDS);
    }

    /**
     * Returns how much more free space the node needs to take a replica after its incoming ones, or 0.
     *
     * @param growingCount the number of replicas whose growth must fit too
     */
    long computeMissingBytes(int nodeId, int incomingCount, int growingCount) {
        NodeReport report = reports.get(nodeId);
        if (report == null || !report.hasUsableDiskBytes()) {
            return 0;
        }
        long incomingBytes = (incomingCount + 1) * meanReplicaBytes + growingCount * replicaGrowthBytes;
        long reserveBytes = MIN_RESERVE_BYTES + (report.getStoredBytes() + incomingBytes) / RESERVE_DIVISOR;
        return Math.max(0, incomingBytes + reserveBytes - report.getUsableDiskBytes());
    }
}

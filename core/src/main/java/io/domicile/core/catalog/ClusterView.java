package io.domicile.core.catalog;

import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.NodeReport;
import io.domicile.protocol.wire.ReplicaReport;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a {@link NodeMonitor} has concluded about the nodes of one jurisdiction. A node that has been silent for less
 * than the dead node delay is neither live nor dead.
 *
 * @param saturatedNodeIds the nodes that recently could not keep up, so that their work rates understate their load
 * @param impairedNodeIds the nodes with a shard that is slow, or that had a backlog in the last seconds
 * @param reports the latest report of each node, however old
 * @param hasRecentOutage a region is down or catching up, or was within the last minute
 * @param observedMillis how long the monitor has been able to read the reports
 */
public record ClusterView(
        Set<Integer> liveNodeIds,
        Set<Integer> deadNodeIds,
        Set<Integer> saturatedNodeIds,
        Set<Integer> impairedNodeIds,
        List<NodeReport> reports,
        LoadRates rates,
        boolean hasRecentOutage,
        long observedMillis) {
    /** One region's share of a partition. Its load stays the same when the replica moves to another node. */
    public record Slot(int partition, int region) {}

    /** The node that answers an operator runs, so if not even its report changes, the catalog refuses them. */
    boolean hasCurrentReports() {
        return !liveNodeIds.isEmpty();
    }

    public boolean isLive(int nodeId) {
        return liveNodeIds.contains(nodeId);
    }

    /** Returns whether {@code nodeId} is live, and a trusted voter in all three groups of {@code partition}. */
    boolean isVoting(int nodeId, int partition) {
        return streamLiveReplicas(partition, id -> id == nodeId).anyMatch(ReplicaReport::getVoting);
    }

    /** Returns whether any report, however old, has a voter of {@code partition} on one of {@code nodeIds}. */
    boolean hasVoter(Set<Integer> nodeIds, int partition) {
        return reports.stream()
                .flatMap(report -> report.getReplicasList().stream())
                .filter(replica -> replica.getPartition() == partition)
                .flatMap(replica -> replica.getVoterNodeIdsList().stream())
                .anyMatch(nodeIds::contains);
    }

    /** Returns whether a live replica leads or closely follows all three groups of {@code partition}. */
    boolean isServing(int partition) {
        return streamLiveReplicas(partition, _ -> true).anyMatch(replica -> !replica.getLagging());
    }

    /**
     * Returns whether a disk of {@code nodeId} may hold data: a live node that is caught up lists it, or some
     * partition has no current report without it. Neither silence nor a replica that is replaying its log is evidence of a
     * release. A lagging node is no evidence against one, since on a full disk it may never apply the release.
     */
    public boolean isHolder(int nodeId) {
        List<NodeReport> liveReports =
                reports.stream().filter(report -> isLive(report.getNodeId())).toList();
        Set<Integer> releasedPartitions = liveReports.stream()
                .filter(report -> !report.getHolderNodeIdsList().contains(nodeId))
                .flatMap(report -> report.getReplicasList().stream())
                .filter(replica -> !replica.getLagging())
                .map(ReplicaReport::getPartition)
                .collect(Collectors.toSet());
        return liveReports.stream()
                        .filter(report -> report.getReplicasList().stream().noneMatch(ReplicaReport::getLagging))
                        .anyMatch(report -> report.getHolderNodeIdsList().contains(nodeId))
                || reports.stream()
                        .flatMap(report -> report.getReplicasList().stream())
                        .anyMatch(replica -> !releasedPartitions.contains(replica.getPartition()));
    }

    /** Lists the disks of {@code nodeId} that a live node lists as holders, except the one on which that node last ran. */
    List<Long> listReplacedDiskIds(int nodeId) {
        return reports.stream()
                .filter(report -> isLive(report.getNodeId()))
                .flatMap(report -> report.getHoldersList().stream())
                .filter(holder -> holder.getNodeId() == nodeId)
                .map(Holder::getDiskId)
                .distinct()
                .filter(diskId -> reports.stream()
                        .noneMatch(report -> report.getNodeId() == nodeId && report.getDiskId() == diskId))
                .toList();
    }

    private Stream<ReplicaReport> streamLiveReplicas(int partition, IntPredicate nodeIdFilter) {
        return reports.stream()
                .filter(report -> isLive(report.getNodeId()) && nodeIdFilter.test(report.getNodeId()))
                .flatMap(report -> report.getReplicasList().stream())
                .filter(replica -> replica.getPartition() == partition);
    }
}

package io.domicile.core.catalog;

import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.NodeReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The load of each node once the listed moves have finished. A replica weighs 1 plus a multiple of its partition's work rate
 * relative to the mean, so an idle region is balanced by count, and a busy one mostly by work. A node's
 * weight is the sum, divided by its capacity.
 */
final class NodeLoads {
    /** With 1, idle replicas offset hot ones so far that one node kept three times the work of another. */
    private static final double WORK_WEIGHT = 3;

    private final MapDraft draft;
    private final ClusterView view;
    private final Map<Integer, NodeCapacity> capacities;
    private final DiskBudget diskBudget;
    private final double[] replicaWeights;
    private final double medianCostNanos;
    private final Map<Integer, Load> loads = new HashMap<>();

    private static final class Load {
        final List<Integer> partitions = new ArrayList<>();
        double weight;
        int moveCount;
        int incomingCount;
        boolean isErasing;
    }

    NodeLoads(MapDraft draft, ClusterView view, Map<Integer, NodeCapacity> capacities) {
        this.capacities = capacities;
        this.draft = draft;
        this.view = view;
        this.diskBudget = new DiskBudget(view);
        medianCostNanos = view.rates().findMedianCostNanos(view.liveNodeIds()).orElse(0);
        double[] workRates = IntStream.range(0, draft.getPartitionCount())
                .mapToDouble(view.rates()::computeMeanWorkRate)
                .toArray();
        double meanWorkRate = Math.max(
                LoadMeter.MIN_WORK_RATE, Arrays.stream(workRates).average().orElseThrow());
        replicaWeights = Arrays.stream(workRates)
                .map(rate -> 1 + WORK_WEIGHT * rate / meanWorkRate)
                .toArray();
        for (NodeReport report : view.reports()) {
            getLoad(report.getNodeId()).isErasing = report.getErasingReplicaCount() > 0
                    || report.getReplicasList().stream()
                            .anyMatch(replica -> !draft.isListed(replica.getPartition(), report.getNodeId()));
        }
        for (int region = 0; region < Topology.REGION_COUNT; region++) {
            for (int partition = 0; partition < draft.getPartitionCount(); partition++) {
                assignReplica(partition, draft.getNewest(partition, region).nodeId());
            }
        }
        for (int partition = 0; partition < draft.getPartitionCount(); partition++) {
            for (Replica replica : draft.getReplicas(partition)) {
                // A move to a node that is down transfers nothing, and must not block other moves.
                if (draft.isMoving(partition, replica.region())
                        && view.isLive(
                                draft.getNewest(partition, replica.region()).nodeId())) {
                    Load load = getLoad(replica.nodeId());
                    load.moveCount++;
                    load.incomingCount += replica.equals(draft.getNewest(partition, replica.region())) ? 1 : 0;
                }
            }
        }
    }

    double getReplicaWeight(int partition) {
        return replicaWeights[partition];
    }

    double getWeight(int nodeId) {
        return getLoad(nodeId).weight / getCapacity(nodeId);
    }

    /** Returns the least weight that the node can have after it has received a replica. */
    double getWeightAfterMove(int nodeId) {
        return (getLoad(nodeId).weight + 1) / getCapacity(nodeId);
    }

    /** Returns a fraction of at most 1. */
    double getCapacity(int nodeId) {
        return (double) NodeCapacity.getOrDefault(capacities, nodeId).percent() / NodeCapacity.MAX_PERCENT;
    }

    List<Integer> getPartitions(int nodeId) {
        return getLoad(nodeId).partitions;
    }

    int getMoveCount(int nodeId) {
        return getLoad(nodeId).moveCount;
    }

    /** Returns how much more free disk space the node needs to take another replica, or 0. */
    long computeMissingDiskBytes(int nodeId) {
        return diskBudget.computeMissingBytes(nodeId, getLoad(nodeId).incomingCount, 0);
    }

    /** Returns whether the node has room for another replica, and for the growth of all of them. */
    boolean hasDiskSpaceForGrowth(int nodeId) {
        Load load = getLoad(nodeId);
        return diskBudget.computeMissingBytes(nodeId, load.incomingCount, load.partitions.size() + 1) == 0;
    }

    /** Returns whether the node still has data of a replica that has left it. */
    boolean isErasing(int nodeId) {
        return getLoad(nodeId).isErasing;
    }

    /**
     * Returns whether the node's shard, with {@code partition} added, has the time for its own work and half of that of
     * either other region. A node without a measured cost is assumed to have the median one.
     */
    boolean survivesRegionLoss(int nodeId, int partition, int region) {
        LoadRates rates = view.rates();
        double costNanos = rates.workCostNanos().getOrDefault(nodeId, medianCostNanos);
        List<Integer> partitions = new ArrayList<>(listShardPartitions(nodeId, partition));
        partitions.add(partition);
        return IntStream.range(0, Topology.REGION_COUNT)
                .filter(lostRegion -> lostRegion != region)
                .mapToDouble(lostRegion -> partitions.stream()
                        .mapToDouble(held -> rates.getWorkRate(held, region) + rates.getWorkRate(held, lostRegion) / 2)
                        .sum())
                .allMatch(workRate -> workRate * costNanos / 1e9 <= LoadMeter.MAX_WORK_TIME_FRACTION);
    }

    /** Returns how many replicas the node has on the shard of {@code partition}. */
    int countShardReplicas(int nodeId, int partition) {
        return listShardPartitions(nodeId, partition).size();
    }

    /**
     * Returns how many other partitions the node's shard shares with the nodes that hold {@code partition} in the other
     * regions. A new peer beyond {@link InitialPlacement#PEERS_PER_REGION} counts as one with an even share.
     */
    int countSharedPartitions(int nodeId, int partition, int region) {
        List<Integer> others = listShardPartitions(nodeId, partition).stream()
                .filter(held -> held != partition)
                .toList();
        int totalCount = 0;
        for (int step = 1; step < Topology.REGION_COUNT; step++) {
            int peerRegion = (region + step) % Topology.REGION_COUNT;
            List<Integer> peerIds = others.stream()
                    .map(held -> draft.getNewest(held, peerRegion).nodeId())
                    .toList();
            int sharedCount = Collections.frequency(
                    peerIds, draft.getNewest(partition, peerRegion).nodeId());
            totalCount += sharedCount == 0 && Set.copyOf(peerIds).size() >= InitialPlacement.PEERS_PER_REGION
                    ? Math.ceilDiv(others.size() + 1, InitialPlacement.PEERS_PER_REGION)
                    : sharedCount;
        }
        return totalCount;
    }

    /** Appends the new replica to the draft, and transfers the load. */
    void startMove(int partition, int region, int targetId) {
        Load source = getLoad(draft.getNewest(partition, region).nodeId());
        source.partitions.remove(Integer.valueOf(partition));
        source.weight -= getReplicaWeight(partition);
        source.moveCount++;
        assignReplica(partition, targetId);
        getLoad(targetId).moveCount++;
        getLoad(targetId).incomingCount++;
        draft.appendReplica(partition, targetId, region);
    }

    private void assignReplica(int partition, int nodeId) {
        Load load = getLoad(nodeId);
        load.partitions.add(partition);
        load.weight += getReplicaWeight(partition);
    }

    List<Integer> listShardPartitions(int nodeId, int partition) {
        return getPartitions(nodeId).stream()
                .filter(held -> draft.getShard(held) == draft.getShard(partition))
                .toList();
    }

    private Load getLoad(int nodeId) {
        return loads.computeIfAbsent(nodeId, id -> new Load());
    }
}

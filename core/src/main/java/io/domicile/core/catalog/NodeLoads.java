package io.domicile.core.catalog;

import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Replica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The load of each node once the listed moves have finished. A replica weighs 1 plus a multiple of its work rate relative
 * to the mean of its region, so an idle region is balanced by count, and a busy one mostly by work. A node's
 * weight is the sum, divided by its capacity.
 */
final class NodeLoads {
    /** With 1, idle replicas offset hot ones so far that one node kept three times the work of another. */
    private static final double WORK_WEIGHT = 3;

    /** Keeps the background work of an idle cluster from being treated as load. */
    private static final double MIN_MEAN_WORK_RATE = 500;

    private final MapDraft draft;
    private final ClusterView view;
    private final Map<Integer, NodeCapacity> capacities;
    private final DiskBudget diskBudget;
    private final double[] meanWorkRates = new double[Topology.REGION_COUNT];
    private final Map<Integer, Load> loads = new HashMap<>();

    private static final class Load {
        final List<Integer> partitions = new ArrayList<>();
        double weight;
        int moveCount;
        int incomingCount;
    }

    NodeLoads(MapDraft draft, ClusterView view, Map<Integer, NodeCapacity> capacities) {
        this.capacities = capacities;
        this.draft = draft;
        this.view = view;
        this.diskBudget = new DiskBudget(view);
        for (int region = 0; region < Topology.REGION_COUNT; region++) {
            double totalRate = 0;
            for (int partition = 0; partition < draft.getPartitionCount(); partition++) {
                totalRate += view.getWorkRate(partition, region);
            }
            meanWorkRates[region] = Math.max(MIN_MEAN_WORK_RATE, totalRate / draft.getPartitionCount());
            for (int partition = 0; partition < draft.getPartitionCount(); partition++) {
                assignReplica(
                        partition, region, draft.getNewest(partition, region).nodeId());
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

    double getReplicaWeight(int partition, int region) {
        return 1 + WORK_WEIGHT * view.getWorkRate(partition, region) / meanWorkRates[region];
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
        return diskBudget.computeMissingBytes(nodeId, getLoad(nodeId).incomingCount);
    }

    /** Returns how many replicas the node has on the shard of {@code partition}. */
    int countShardReplicas(int nodeId, int partition) {
        return listShardPartitions(nodeId, partition).size();
    }

    /** Returns how many connections the node's shard would have to add in order to hold {@code partition}. */
    int countNewPeers(int nodeId, int partition, int region) {
        List<Integer> shardPartitions = listShardPartitions(nodeId, partition);
        int newPeerCount = 0;
        for (int other = 0; other < Topology.REGION_COUNT; other++) {
            int peerId = draft.getNewest(partition, other).nodeId();
            if (other != region && shardPartitions.stream().noneMatch(held -> draft.isListed(held, peerId))) {
                newPeerCount++;
            }
        }
        return newPeerCount;
    }

    /** Appends the new replica to the draft, and transfers the load. */
    void startMove(int partition, int region, int targetId) {
        Load source = getLoad(draft.getNewest(partition, region).nodeId());
        source.partitions.remove(Integer.valueOf(partition));
        source.weight -= getReplicaWeight(partition, region);
        source.moveCount++;
        assignReplica(partition, region, targetId);
        getLoad(targetId).moveCount++;
        getLoad(targetId).incomingCount++;
        draft.appendReplica(partition, targetId, region);
    }

    private void assignReplica(int partition, int region, int nodeId) {
        Load load = getLoad(nodeId);
        load.partitions.add(partition);
        load.weight += getReplicaWeight(partition, region);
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

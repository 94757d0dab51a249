package io.domicile.core.catalog;

import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Jurisdiction;
import io.domicile.protocol.Topology.Node;
import io.domicile.protocol.Topology.NodeState;
import io.domicile.protocol.wire.NodeReport;
import io.domicile.protocol.wire.ReplicaReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Computes the next map from the current one and the nodes' reports. The unfinished moves are listed in the map, so any
 * node can resume them. A replica only ever moves to a live, active node of its own region that has room for it.
 *
 * <p>A move for balance must leave the target lighter than the source was, by a margin. Each such move lowers the
 * greater of their weights, so no placement recurs under constant load, and the margin absorbs noise in the rates. It
 * is optional, so it also needs a target shard that survives the loss of a region with it, and a disk with room to grow.
 * It waits for the end of an outage, and until the source has erased its former replicas. A repair or a drain only prefers
 * such targets.
 */
public final class Balancer {
    private static final double MIN_MARGIN = 0.5;

    /** The part of a node's measured work that is treated as noise. */
    private static final double WORK_MARGIN_FRACTION = 0.15;

    private record Move(int partition, int sourceId, int targetId) {}

    private final MapDraft draft;
    private final ClusterView view;
    private final BalancerSettings settings;
    private final NodeLoads loads;

    private Balancer(
            MapDraft draft, ClusterView view, Map<Integer, NodeCapacity> capacities, BalancerSettings settings) {
        this.draft = draft;
        this.view = view;
        this.settings = settings;
        this.loads = new NodeLoads(draft, view, capacities);
    }

    /** Returns the next version of {@code map}, or {@code map} itself if there is nothing to do now. */
    public static Jurisdiction planMap(
            Topology topology,
            Jurisdiction map,
            ClusterView view,
            Map<Integer, NodeCapacity> capacities,
            BalancerSettings settings) {
        MapDraft draft = new MapDraft(topology, map);
        pruneFinishedMoves(draft, view.reports());
        Balancer balancer = new Balancer(draft, view, capacities, settings);
        // Repairs come first, since a partition has only one move at a time.
        for (boolean sourceIsLive : List.of(false, true)) {
            for (int region = 0; region < Topology.REGION_COUNT; region++) {
                // A move without a quorum occupies a slot of its target until the quorum returns.
                balancer.evacuateNodes(region, sourceIsLive, true);
                balancer.evacuateNodes(region, sourceIsLive, false);
            }
        }
        // A new balancer knows no rates, and balancing by count alone would undo its predecessor's work.
        boolean mayBalance = view.observedMillis() >= NodeMonitor.MIN_OBSERVED_MILLIS && !view.hasRecentOutage();
        for (int region = 0; region < Topology.REGION_COUNT && mayBalance; region++) {
            balancer.balanceRegion(region);
        }
        return draft.build();
    }

    /** Voter ids are committed, and fall only after the voter has left the map, so a report of any age is evidence. */
    private static void pruneFinishedMoves(MapDraft draft, List<NodeReport> reports) {
        for (NodeReport report : reports) {
            for (ReplicaReport replica : report.getReplicasList()) {
                for (int region = 0; region < replica.getVoterIdsCount(); region++) {
                    draft.removeReplaced(replica.getPartition(), region, replica.getVoterIds(region));
                }
            }
        }
    }

    /** Moves replicas off the leaving nodes that match {@code sourceIsLive}, in the partitions that match {@code isServing}. */
    private void evacuateNodes(int region, boolean sourceIsLive, boolean isServing) {
        List<Node> sources = draft.getRegion(region).nodes().stream()
                .filter(node -> isLeaving(node) && view.isLive(node.id()) == sourceIsLive)
                .toList();
        for (Node source : sources) {
            for (int partition : List.copyOf(loads.getPartitions(source.id()))) {
                if (isBlocked(partition)
                        || (sourceIsLive ? isBusy(source.id()) : areSurvivorsBusy(partition, region))
                        || view.isServing(partition) != isServing) {
                    continue;
                }
                List<Move> moves = listTargets(region).stream()
                        .filter(targetId ->
                                !isBusy(targetId) && hasDiskSpace(targetId) && !draft.isListed(partition, targetId))
                        .map(targetId -> new Move(partition, source.id(), targetId))
                        .toList();
                List<Move> admitted =
                        moves.stream().filter(move -> isAdmitted(move, region)).toList();
                selectMove(admitted.isEmpty() ? moves : admitted, region)
                        .ifPresentOrElse(
                                move -> loads.startMove(partition, region, move.targetId()),
                                () -> revertMove(partition, region));
            }
        }
    }

    /** Returns a partition whose target is down to a live source of that move, which may be draining, if there is no other target. */
    private void revertMove(int partition, int region) {
        int newestId = draft.getNewest(partition, region).id();
        boolean hasLiveSource = draft.getReplicas(partition).stream()
                .anyMatch(replica ->
                        replica.region() == region && replica.id() != newestId && view.isLive(replica.nodeId()));
        if (hasLiveSource && listTargets(region).stream().allMatch(targetId -> draft.isListed(partition, targetId))) {
            draft.removeNewest(partition, region);
        }
    }

    private void balanceRegion(int region) {
        List<Integer> nodeIds = listTargets(region);
        List<Integer> sourceIds = nodeIds.stream()
                .sorted(Comparator.comparingDouble(loads::getWeight).reversed())
                .toList();
        double meanWeight =
                nodeIds.stream().mapToDouble(loads::getWeight).average().orElse(0);
        boolean heavierSourceWaits = false;
        for (int sourceId : sourceIds) {
            List<Move> moves = listImprovingMoves(sourceId, nodeIds, region);
            // A source below the mean would get back from the heavier one what it gives up now.
            while (!moves.isEmpty()
                    && !isBusy(sourceId)
                    && !loads.isErasing(sourceId)
                    && (!heavierSourceWaits || loads.getWeight(sourceId) > meanWeight + 1)) {
                Optional<Move> selected = selectMove(moves, region);
                if (selected.isEmpty()) {
                    break;
                }
                loads.startMove(
                        selected.get().partition(), region, selected.get().targetId());
                moves = listImprovingMoves(sourceId, nodeIds, region);
            }
            heavierSourceWaits |= !moves.isEmpty();
        }
    }

    private List<Move> listImprovingMoves(int sourceId, List<Integer> targetIds, int region) {
        double sourceWeight = loads.getWeight(sourceId);
        List<Integer> partitions = loads.getPartitions(sourceId);
        // The noise in a mean falls with the square root of the time that it covers.
        double noiseFactor = Math.sqrt(Math.max(1, LoadMeter.TIME_CONSTANT_MILLIS / view.observedMillis()));
        double margin = Math.max(
                MIN_MARGIN,
                noiseFactor * WORK_MARGIN_FRACTION * (sourceWeight - partitions.size() / loads.getCapacity(sourceId)));
        List<Move> moves = new ArrayList<>();
        for (int targetId : targetIds) {
            double maxReplicaWeight = (sourceWeight - loads.getWeight(targetId) - margin) * loads.getCapacity(targetId);
            // A saturated node completes less work than it is sent, so it looks lighter the more it is overloaded.
            if (maxReplicaWeight < 1 || view.saturatedNodeIds().contains(targetId)) {
                continue;
            }
            for (int partition : partitions) {
                Move move = new Move(partition, sourceId, targetId);
                if (loads.getReplicaWeight(partition) <= maxReplicaWeight
                        && isHealthy(partition)
                        && isAdmitted(move, region)) {
                    moves.add(move);
                }
            }
        }
        return moves;
    }

    /**
     * Among the moves to the lightest targets, prefers one that evens out the shards, which are single threads, and then
     * one that spreads the two shards most evenly over their peers. Returns none while those targets are busy, since a move to a heavier one
     * would have to be repeated.
     */
    private Optional<Move> selectMove(List<Move> moves, int region) {
        double lowestWeight = moves.stream()
                .mapToDouble(move -> loads.getWeightAfterMove(move.targetId()))
                .min()
                .orElse(0);
        return moves.stream()
                .filter(move ->
                        loads.getWeightAfterMove(move.targetId()) < lowestWeight + 1 && !isBusy(move.targetId()))
                .min(Comparator.<Move>comparingInt(move -> loads.countShardReplicas(move.targetId(), move.partition())
                                - loads.countShardReplicas(move.sourceId(), move.partition()))
                        .thenComparingInt(move -> loads.countSharedPartitions(move.targetId(), move.partition(), region)
                                - loads.countSharedPartitions(move.sourceId(), move.partition(), region))
                        .thenComparingDouble(move -> loads.getWeightAfterMove(move.targetId())));
    }

    private boolean isAdmitted(Move move, int region) {
        return loads.hasDiskSpaceForGrowth(move.targetId())
                && loads.survivesRegionLoss(move.targetId(), move.partition(), region);
    }

    private List<Integer> listTargets(int region) {
        return draft.getRegion(region).nodes().stream()
                .filter(node -> node.state() == NodeState.ACTIVE && view.isLive(node.id()))
                .map(Node::id)
                .toList();
    }

    private boolean isLeaving(Node node) {
        return node.state() != NodeState.ACTIVE || view.deadNodeIds().contains(node.id());
    }

    private boolean isBusy(int nodeId) {
        return loads.getMoveCount(nodeId) >= settings.maxMovesPerNode();
    }

    /** A node that is down sends nothing. The two other shards of {@code partition} together send at most two copies. */
    private boolean areSurvivorsBusy(int partition, int region) {
        List<Integer> survivorIds = draft.getReplicas(partition).stream()
                .filter(replica -> replica.region() != region && view.isLive(replica.nodeId()))
                .map(Topology.Replica::nodeId)
                .toList();
        long copyCount = survivorIds.stream()
                .flatMap(nodeId -> loads.listShardPartitions(nodeId, partition).stream())
                .distinct()
                .filter(other -> draft.isMoving(other, region)
                        && view.isLive(draft.getNewest(other, region).nodeId())
                        && view.isServing(other))
                .count();
        return copyCount >= Topology.REGION_COUNT - 1;
    }

    private boolean hasDiskSpace(int nodeId) {
        return loads.computeMissingDiskBytes(nodeId) == 0;
    }

    /** A partition has one move at a time, unless that move's target is down and not expected to return. */
    private boolean isBlocked(int partition) {
        for (int region = 0; region < Topology.REGION_COUNT; region++) {
            Node target = draft.getNode(draft.getNewest(partition, region).nodeId());
            if (draft.isMoving(partition, region) && (view.isLive(target.id()) || !isLeaving(target))) {
                return true;
            }
        }
        return false;
    }

    private boolean isHealthy(int partition) {
        return !draft.isMoving(partition)
                && draft.getReplicas(partition).stream().allMatch(replica -> view.isLive(replica.nodeId()));
    }
}

package io.domicile.core.catalog;

import io.domicile.protocol.Topology.Jurisdiction;
import io.domicile.protocol.Topology.Node;
import io.domicile.protocol.Topology.NodeState;
import io.domicile.protocol.Topology.Region;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;

/**
 * Reduces the capacity of a node that cannot keep up because its work costs more than that of the other nodes of its
 * region, and restores it minutes after the node keeps up. Neither sign suffices alone: a bulk load gives healthy nodes
 * a backlog, and a lightly loaded node has a high cost, because its batches are small.
 */
final class CapacityController {
    private static final long REDUCTION_DELAY_MILLIS = 120_000;
    private static final long RECOVERY_DELAY_MILLIS = 180_000;
    private static final double MIN_COST_RATIO = 1.5;
    private static final int PERCENT_STEP = 10;
    private static final int NODES_PER_REDUCED_NODE = 10;

    /** A time in which neither a node's capacity nor its condition has changed. */
    private record Period(Condition condition, long startMillis) {}

    private record Condition(NodeCapacity capacity, boolean isLive, boolean isSlow) {}

    private final Map<Integer, Period> periods = new HashMap<>();

    /** Returns the next change. It has the record version of the capacity that it replaces. */
    Optional<NodeCapacity> planChange(Jurisdiction map, ClusterView view, Map<Integer, NodeCapacity> capacities) {
        if (view.hasRecentOutage()) {
            periods.clear();
            return Optional.empty();
        }
        Optional<NodeCapacity> change = Optional.empty();
        for (Region region : map.regions()) {
            List<Period> nodes = region.nodes().stream()
                    .filter(node -> node.state() == NodeState.ACTIVE)
                    .map(node -> updatePeriod(node, region, view, capacities))
                    .toList();
            change = change.or(() -> planReduction(nodes, region, view))
                    .or(() -> planRecovery(nodes, view.observedMillis()));
        }
        return change;
    }

    private Period updatePeriod(Node node, Region region, ClusterView view, Map<Integer, NodeCapacity> capacities) {
        boolean isLive = view.isLive(node.id());
        Condition condition = new Condition(
                NodeCapacity.getOrDefault(capacities, node.id()),
                isLive,
                isLive
                        && view.impairedNodeIds().contains(node.id())
                        && computeCostRatio(node.id(), region, view) >= MIN_COST_RATIO);
        return periods.merge(
                node.id(),
                new Period(condition, view.observedMillis()),
                (previous, current) -> previous.condition.equals(condition) ? previous : current);
    }

    /** Returns the node's cost per unit of work relative to the median of its region, or 1 if either is unknown. */
    private static double computeCostRatio(int nodeId, Region region, ClusterView view) {
        Double costNanos = view.rates().workCostNanos().get(nodeId);
        OptionalDouble medianNanos = view.rates()
                .findMedianCostNanos(region.nodes().stream()
                        .map(Node::id)
                        .filter(view::isLive)
                        .toList());
        return costNanos == null || medianNanos.isEmpty() ? 1 : costNanos / medianNanos.getAsDouble();
    }

    /** Gives the node that has been slow longest the capacity at which it needs as much time as the median node. */
    private static Optional<NodeCapacity> planReduction(List<Period> nodes, Region region, ClusterView view) {
        boolean mayReduceAnother = nodes.stream()
                        .filter(node -> node.condition.capacity.isReducedAutomatically())
                        .count()
                < Math.max(1, nodes.size() / NODES_PER_REDUCED_NODE);
        return nodes.stream()
                .filter(node ->
                        node.condition.isSlow && view.observedMillis() - node.startMillis >= REDUCTION_DELAY_MILLIS)
                .sorted(Comparator.comparingLong(Period::startMillis))
                .map(node -> node.condition.capacity)
                .filter(capacity -> !capacity.manual() && (mayReduceAnother || capacity.isReducedAutomatically()))
                .flatMap(capacity ->
                        Optional.of(scaleCapacity(capacity, computeCostRatio(capacity.nodeId(), region, view)))
                                .filter(scaled -> scaled.percent() < capacity.percent())
                                .stream())
                .findFirst();
    }

    private static NodeCapacity scaleCapacity(NodeCapacity capacity, double costRatio) {
        return capacity.withClampedPercent(
                PERCENT_STEP * (int) Math.round(NodeCapacity.MAX_PERCENT / costRatio / PERCENT_STEP));
    }

    /** A node that is still slow regains only the replicas that {@link NodeLoads#survivesRegionLoss} admits. */
    private static Optional<NodeCapacity> planRecovery(List<Period> nodes, long nowMillis) {
        return nodes.stream()
                .filter(node -> nowMillis - node.startMillis >= RECOVERY_DELAY_MILLIS)
                .map(Period::condition)
                .filter(node -> node.isLive && !node.isSlow && node.capacity.isReducedAutomatically())
                .findFirst()
                .map(node -> node.capacity.withClampedPercent(NodeCapacity.MAX_PERCENT));
    }
}

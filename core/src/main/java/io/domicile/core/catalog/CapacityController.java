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

/** Halves the capacity of a node that stays slower than the others of its region, and raises it again over hours. */
final class CapacityController {
    private static final long REDUCTION_DELAY_MILLIS = 120_000;
    private static final long RECOVERY_DELAY_MILLIS = 3_600_000;
    private static final int RECOVERY_STEP_PERCENT = 10;
    private static final int NODES_PER_REDUCED_NODE = 10;

    /** A time in which neither a node's capacity nor its condition has changed. */
    private record Period(Condition condition, long startMillis) {}

    private record Condition(NodeCapacity capacity, boolean isLive, boolean isImpaired) {}

    private final Map<Integer, Period> periods = new HashMap<>();

    /** Returns the next change. It has the record version of the capacity that it replaces. */
    Optional<NodeCapacity> planChange(Jurisdiction map, ClusterView view, Map<Integer, NodeCapacity> capacities) {
        Optional<NodeCapacity> change = Optional.empty();
        for (Region region : map.regions()) {
            List<Period> nodes = region.nodes().stream()
                    .filter(node -> node.state() == NodeState.ACTIVE)
                    .map(node -> updatePeriod(node, view, capacities))
                    .toList();
            change = change.or(() -> planReduction(nodes, view.observedMillis()))
                    .or(() -> planRecovery(nodes, view.observedMillis()));
        }
        return change;
    }

    private Period updatePeriod(Node node, ClusterView view, Map<Integer, NodeCapacity> capacities) {
        boolean isLive = view.isLive(node.id());
        Condition condition = new Condition(
                NodeCapacity.getOrDefault(capacities, node.id()),
                isLive,
                isLive && view.impairedNodeIds().contains(node.id()));
        return periods.merge(
                node.id(),
                new Period(condition, view.observedMillis()),
                (previous, current) -> previous.condition.equals(condition) ? previous : current);
    }

    /** Selects the node that has been impaired longest, unless most are: their replicas would have nowhere to go. */
    private static Optional<NodeCapacity> planReduction(List<Period> nodes, long nowMillis) {
        List<Period> impaired =
                nodes.stream().filter(node -> node.condition.isImpaired).toList();
        if (2L * impaired.size()
                > nodes.stream().filter(node -> node.condition.isLive).count()) {
            return Optional.empty();
        }
        boolean mayReduceAnother = nodes.stream()
                        .filter(node -> node.condition.capacity.isReducedAutomatically())
                        .count()
                < Math.max(1, nodes.size() / NODES_PER_REDUCED_NODE);
        return impaired.stream()
                .filter(node -> nowMillis - node.startMillis >= REDUCTION_DELAY_MILLIS)
                .sorted(Comparator.comparingLong(Period::startMillis))
                .map(node -> node.condition.capacity)
                .filter(capacity -> !capacity.manual() && capacity.percent() > NodeCapacity.MIN_PERCENT)
                .filter(capacity -> mayReduceAnother || capacity.isReducedAutomatically())
                .findFirst()
                .map(capacity -> capacity.withClampedPercent(capacity.percent() / 2));
    }

    private static Optional<NodeCapacity> planRecovery(List<Period> nodes, long nowMillis) {
        return nodes.stream()
                .filter(node -> nowMillis - node.startMillis >= RECOVERY_DELAY_MILLIS)
                .map(Period::condition)
                .filter(node -> node.isLive && !node.isImpaired && node.capacity.isReducedAutomatically())
                .findFirst()
                .map(node -> node.capacity.withClampedPercent(node.capacity.percent() + RECOVERY_STEP_PERCENT));
    }
}

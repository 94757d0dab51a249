package io.domicile.core.catalog;

import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Location;
import io.domicile.protocol.Topology.Node;
import io.domicile.protocol.Topology.NodeState;
import io.domicile.protocol.Topology.Replica;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Says what the evacuation of a node is waiting for. */
public final class Obstacles {
    private Obstacles() {}

    /** Returns the reasons for which the node still holds data, or an empty list if it holds none. */
    public static List<String> listObstacles(Topology topology, Node node, ClusterView view) {
        Location location = topology.locateNode(node.id());
        if (!view.hasCurrentReports()) {
            // The balancer works from refused reports, which this view lacks.
            return List.of("the catalog to store reports, which needs free disk space in two running regions; meanwhile"
                    + " replicas move only to a running node in region "
                    + location.getRegion().name() + " with over "
                    + (DiskBudget.MIN_RESERVE_BYTES >> 20) + " MiB free after the copy");
        }
        MapDraft draft = new MapDraft(topology, location.jurisdiction());
        List<Integer> partitions = topology.listPartitions(node.id());
        if (partitions.isEmpty()) {
            return view.isHolder(node.id()) ? List.of(describeErasure(node, view)) : List.of();
        }
        NodeLoads loads = new NodeLoads(draft, view, Map.of());
        Set<String> obstacles = new LinkedHashSet<>();
        for (int partition : partitions) {
            Node target = draft.getNode(
                    draft.getNewest(partition, location.regionIndex()).nodeId());
            if (target.id() != node.id()) {
                obstacles.add(
                        view.isLive(target.id())
                                ? "replicas to be copied to node " + target.name()
                                : "target node " + target.name() + ", which is not reporting, or its removal");
            } else {
                obstacles.addAll(
                        listTargetObstacles(listLegalTargets(draft, location, partition, view), location, loads));
            }
            for (Replica replica : draft.getReplicas(partition)) {
                if (!view.isLive(replica.nodeId())
                        && replica.region() != location.regionIndex()
                        && !view.isLive(node.id())) {
                    obstacles.add(
                            "a quorum: node " + draft.getNode(replica.nodeId()).name() + " is down too");
                }
            }
        }
        return obstacles.isEmpty() ? List.of("the balancer to start the next moves") : List.copyOf(obstacles);
    }

    private static String describeErasure(Node node, ClusterView view) {
        if (node.state() == NodeState.REMOVED) {
            return "its disk to be retired";
        }
        List<Long> replacedDiskIds = view.listReplacedDiskIds(node.id());
        if (view.isLive(node.id()) && !replacedDiskIds.isEmpty()) {
            return replacedDiskIds.stream()
                    .map(HexFormat.of()::toHexDigits)
                    .collect(Collectors.joining(" and ", "its replaced disk ", " to be retired"));
        }
        return view.isLive(node.id())
                ? "the node to confirm that it has erased its former replicas"
                : "the node to return and erase its former replicas, or its disk to be retired";
    }

    private static List<String> listTargetObstacles(List<Node> targets, Location location, NodeLoads loads) {
        String region = location.getRegion().name();
        if (targets.isEmpty()) {
            return List.of(
                    "another running, active node in region " + region + ", because a replica never leaves its region");
        }
        Node target =
                Collections.min(targets, Comparator.comparingLong(node -> loads.computeMissingDiskBytes(node.id())));
        long missingMib = Math.ceilDiv(loads.computeMissingDiskBytes(target.id()), 1 << 20);
        return missingMib == 0
                ? List.of()
                : List.of("free disk space in region " + region + ": node " + target.name() + " needs " + missingMib
                        + " MiB more for the next replica");
    }

    private static List<Node> listLegalTargets(MapDraft draft, Location location, int partition, ClusterView view) {
        return location.getRegion().nodes().stream()
                .filter(other -> other.state() == NodeState.ACTIVE
                        && view.isLive(other.id())
                        && !draft.isListed(partition, other.id()))
                .toList();
    }
}

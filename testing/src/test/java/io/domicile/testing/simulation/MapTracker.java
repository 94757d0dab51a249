package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.NodeState;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.Holder;
import io.domicile.testing.simulation.Environment.TraceLevel;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** The newest maps that anyone has read from the catalogs. It checks that each version has one map. */
final class MapTracker {
    private record Version(String jurisdiction, long version) {}

    private record Assignment(int partition, int nodeId) {}

    private final Environment environment;
    private final Map<Version, Topology.Jurisdiction> mapsByVersion = new HashMap<>();
    private final Map<Assignment, Set<Integer>> replicaIds = new HashMap<>();
    private final List<Consumer<Topology>> listeners = new ArrayList<>();
    private final int[] catalogOutageCounts = new int[Scenario.JURISDICTIONS.size()];
    private Topology topology;
    private Topology operatorTopology;

    MapTracker(Environment environment, Topology initialTopology) {
        this.environment = environment;
        topology = initialTopology;
        operatorTopology = initialTopology;
        topology.jurisdictions().forEach(this::recordReplicas);
    }

    Topology getTopology() {
        return topology;
    }

    Topology.Jurisdiction getMap(int jurisdiction) {
        return topology.jurisdictions().get(jurisdiction);
    }

    /** Returns the map as of the last change of nodes, which the operator has in {@code cluster.json}. */
    Topology.Jurisdiction getOperatorMap(int jurisdiction) {
        return operatorTopology.jurisdictions().get(jurisdiction);
    }

    List<Replica> listReplicas(int jurisdiction, int partition) {
        return topology.listReplicas(getMap(jurisdiction), partition);
    }

    /** Returns the ids of all replicas of {@code partition} that any map has placed on the node. */
    Set<Integer> listReplicaIds(int partition, int nodeId) {
        return replicaIds.getOrDefault(new Assignment(partition, nodeId), Set.of());
    }

    void addListener(Consumer<Topology> listener) {
        listeners.add(listener);
    }

    boolean isCatalogAvailable(int jurisdiction) {
        return catalogOutageCounts[jurisdiction] == 0;
    }

    /** Makes every request to a catalog fail, until the returned action runs. */
    Runnable beginCatalogOutage(int jurisdiction) {
        catalogOutageCounts[jurisdiction]++;
        return () -> catalogOutageCounts[jurisdiction]--;
    }

    void observeMap(Topology.Jurisdiction map) {
        Topology.Jurisdiction other = mapsByVersion.putIfAbsent(new Version(map.name(), map.version()), map);
        require(
                other == null || other.withFeatures(map.features()).equals(map.withFeatures(other.features())),
                Invariant.MEMBERSHIP,
                () -> "one version has two maps: " + describeMap(map) + " and " + describeMap(other));
        if (other == null && map.version() > 0) {
            environment.trace(TraceLevel.EVENTS, () -> "MAP " + describeMap(map));
            environment.addCount("map_versions", 1);
            if (!operatorTopology
                    .findJurisdiction(map.name())
                    .orElseThrow()
                    .regions()
                    .equals(map.regions())) {
                operatorTopology = operatorTopology.withJurisdiction(map);
            }
            recordReplicas(map);
            topology = topology.withJurisdiction(map);
            listeners.forEach(listener -> listener.accept(topology));
        }
    }

    /** Returns whether the node runs with the newest map of its jurisdiction, and has opened all its replicas. */
    boolean isUpToDate(SimulatedNode node) {
        int jurisdiction = node.machine.jurisdiction;
        SimulatedAgent agent = node.getAgent();
        return agent == null
                ? node.isRunning()
                : agent.getTopology().jurisdictions().get(jurisdiction).version()
                                == getMap(jurisdiction).version()
                        && node.getShards().stream()
                                        .mapToInt(shard -> shard.getStatus().getReplicasCount())
                                        .sum()
                                == topology.listPartitions(node.nodeId).size();
    }

    /** Describes a replica move, drain or release that has not finished. Returns null if there is none. */
    String findUnfinishedChange(List<SimulatedNode> members) {
        for (Topology.Jurisdiction map : topology.jurisdictions()) {
            if (map.replicas().stream().anyMatch(replicas -> replicas.size() > Topology.REGION_COUNT)) {
                return "a replica is moving in " + describeMap(map);
            }
            for (Topology.Region region : map.regions()) {
                for (Topology.Node node : region.nodes()) {
                    if (node.state() != NodeState.ACTIVE
                            && !topology.listPartitions(node.id()).isEmpty()) {
                        return node.name() + " still has a replica in " + describeMap(map);
                    }
                }
            }
        }
        for (SimulatedNode node : members) {
            if (!isUpToDate(node)) {
                return node.machine + " lacks the newest map or one of its replicas";
            }
            for (SimulatedShard shard : node.getShards()) {
                for (Holder holder : shard.getStatus().getHoldersList()) {
                    if (!holder.getRetired()
                            && topology.listPartitions(holder.getNodeId()).isEmpty()) {
                        return node.machine + " lists a disk of the empty node "
                                + topology.getNode(holder.getNodeId()).name() + " as a holder";
                    }
                }
            }
        }
        return null;
    }

    private void recordReplicas(Topology.Jurisdiction map) {
        for (int partition = 0; partition <= topology.getCatalogPartition(); partition++) {
            for (Replica replica : topology.listReplicas(map, partition)) {
                Set<Integer> ids =
                        replicaIds.computeIfAbsent(new Assignment(partition, replica.nodeId()), _ -> new HashSet<>());
                if (ids.add(replica.id()) && ids.size() > 1) {
                    environment.addCount("partitions_returned", 1);
                }
            }
        }
    }

    private static String describeMap(Topology.Jurisdiction map) {
        StringBuilder text = new StringBuilder(map.name() + " version " + map.version() + ":");
        Map<Integer, String> names = new HashMap<>();
        for (Topology.Region region : map.regions()) {
            for (Topology.Node node : region.nodes()) {
                names.put(node.id(), node.name());
                text.append(' ').append(node.name()).append('#').append(node.id());
                text.append(node.state() == NodeState.ACTIVE ? "" : "(" + node.state() + ")");
            }
        }
        for (List<Replica> replicas : map.replicas()) {
            text.append(' ')
                    .append(replicas.stream()
                            .map(replica -> replica.id() + "@" + names.get(replica.nodeId()))
                            .toList());
        }
        return text.toString();
    }
}

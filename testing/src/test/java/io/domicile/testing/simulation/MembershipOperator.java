package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Draws.drawLogUniform;

import io.domicile.core.catalog.ClusterView;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.core.catalog.NodeMonitor;
import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.NodeState;
import io.domicile.testing.simulation.MembershipPlan.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** Changes the nodes of one jurisdiction at random times. Any number of changes may overlap. */
final class MembershipOperator {
    private static final int POLL_MILLIS = 200;
    private static final int MAX_DELAY_MILLIS = 5_000;
    private static final int MAX_OUTAGE_MILLIS = 15_000;

    private final Cluster cluster;
    private final int jurisdiction;
    private final ActiveFaults active;
    private final DiskLossInjector diskLosses;
    private final MembershipPlan plan;
    private final EventQueue events;
    private final SplittableRandom random;
    private final MapEditor editor;
    private final List<Machine> spares;
    private boolean stopped;

    MembershipOperator(Cluster cluster, int jurisdiction, ActiveFaults active, DiskLossInjector diskLosses) {
        this.cluster = cluster;
        this.jurisdiction = jurisdiction;
        this.active = active;
        this.diskLosses = diskLosses;
        plan = cluster.scenario.membership();
        events = cluster.environment.events;
        random = cluster.environment.createRandom("operator " + jurisdiction);
        editor = new MapEditor(cluster, jurisdiction);
        spares = new ArrayList<>(cluster.listSpares(jurisdiction));
        scheduleNextAction();
    }

    /** Starts no further change. */
    void stop() {
        stopped = true;
        editor.stopOptionalEdits();
    }

    /** Describes a change that is not in the map yet, or returns null. It first gives each region a legal target. */
    String resolvePendingChange() {
        for (int region = 0; region < Topology.REGION_COUNT && editor.findPendingEdit() == null; region++) {
            List<Topology.Node> nodes =
                    cluster.maps.getMap(jurisdiction).regions().get(region).nodes();
            if (nodes.stream().noneMatch(node -> node.state() == NodeState.ACTIVE)) {
                int regionIndex = region;
                nodes.stream()
                        .filter(node -> node.state() == NodeState.DRAINING)
                        .findFirst()
                        .ifPresentOrElse(node -> resumeNode(node.name()), () -> addNode(regionIndex));
            }
        }
        return editor.findPendingEdit();
    }

    private void scheduleNextAction() {
        scheduleAction(random.nextInt(2 * plan.meanActionGapMillis()), () -> {
            scheduleNextAction();
            if (active.acceptsFault(jurisdiction)) {
                Action action = drawElement(random, plan.actions());
                cluster.environment.addCount("operator." + action.name().toLowerCase(Locale.ROOT), 1);
                takeAction(action, drawElement(random, cluster.listNodes(jurisdiction)));
            }
        });
    }

    private void takeAction(Action action, SimulatedNode node) {
        String name = node.machine.name;
        switch (action) {
            case ADD -> addNode(node.machine.region);
            case DRAIN -> {
                drainNode(node);
                if (drawChance(random, 0.7)) {
                    removeDrainedNode(node);
                }
            }
            case UNDO -> {
                drainNode(node);
                scheduleAction(random.nextInt(MAX_DELAY_MILLIS), () -> resumeNode(name));
            }
            case RETURN -> {
                int replicaCount = countReplicas(node);
                drainNode(node);
                waitUntil(
                        () -> stopped || countReplicas(node) < replicaCount,
                        () -> scheduleAction(0, () -> {
                            resumeNode(name);
                            listRegionNodes(node).stream()
                                    .filter(other -> other != node)
                                    .forEach(this::drainNode);
                        }));
            }
            case OUTAGE -> {
                ensureSecondNode(node);
                int millis = random.nextInt((int) NodeMonitor.LIVENESS_TIMEOUT_MILLIS, MAX_OUTAGE_MILLIS);
                active.addFault(jurisdiction, "outage of " + name, millis, node::release);
                node.holdDown(true);
            }
            case DESTROY_NODE -> destroyNode(node);
            case REPLACE_REGION -> replaceRegion(node);
            case CATALOG_OUTAGE ->
                active.addFault(
                        ActiveFaults.NO_JURISDICTION,
                        "outage of the catalog of " + Scenario.JURISDICTIONS.get(jurisdiction),
                        drawLogUniform(random, 500, MAX_OUTAGE_MILLIS),
                        cluster.maps.beginCatalogOutage(jurisdiction));
        }
    }

    private void addNode(int region) {
        if (hasSpare(region)) {
            NodeAddress address = takeSpare(region);
            editor.addEdit(
                    "add " + address.name(),
                    false,
                    (topology, view) -> topology.findNode(address.name()).isPresent()
                            ? getMap(topology)
                            : MapEdits.addNode(topology, getRegionName(topology, region), address));
        }
    }

    private void ensureSecondNode(SimulatedNode node) {
        if (listRegionNodes(node).size() == 1 ? drawChance(random, 0.9) : drawChance(random, 0.2)) {
            addNode(node.machine.region);
        }
    }

    private void drainNode(SimulatedNode node) {
        ensureSecondNode(node);
        String name = node.machine.name;
        editor.addEdit("drain " + name, true, (topology, view) -> MapEdits.drainNode(topology, name));
    }

    private void resumeNode(String name) {
        editor.addEdit("resume " + name, true, (topology, view) -> MapEdits.resumeNode(topology, name));
    }

    /** A restore after the release brings data back, which nothing would erase once the node is removed. */
    private void removeDrainedNode(SimulatedNode node) {
        String name = node.machine.name;
        editor.addEdit("remove " + name, true, (topology, view) -> {
            boolean hasActivePeer = listRegionNodes(node).stream()
                    .anyMatch(other -> other != node
                            && topology.findNode(other.machine.name)
                                    .filter(each -> each.state() == NodeState.ACTIVE)
                                    .isPresent());
            if (node.getDevice().restoredReplicaMask != 0 || !hasActivePeer) {
                throw new IllegalArgumentException("the node was restored, or its region has no other active node");
            }
            Topology.Jurisdiction edited = MapEdits.removeNode(topology, name, view, false);
            node.isLeaving = true;
            return edited;
        });
    }

    private void destroyNode(SimulatedNode node) {
        String name = node.machine.name;
        if (hasSpare(node.machine.region) && tryDestroy(List.of(node))) {
            addNode(node.machine.region);
            // With a late removal, the dead node delay starts the replacement.
            long removalMillis = events.getNowMillis() + drawLogUniform(random, 500, MAX_OUTAGE_MILLIS);
            editor.addEdit("remove the dead " + name, false, (topology, view) -> {
                if (isRestarted(node)) {
                    return getMap(topology);
                }
                if (events.getNowMillis() < removalMillis) {
                    throw new IllegalArgumentException("the operator has not noticed yet");
                }
                return MapEdits.removeNode(topology, name, view, true);
            });
        }
    }

    private void replaceRegion(SimulatedNode member) {
        int region = member.machine.region;
        // A node that is being added would join the lost region.
        if (!hasSpare(region) || editor.hasRequiredEdit() || !tryDestroy(listRegionNodes(member))) {
            return;
        }
        NodeAddress address = takeSpare(region);
        String oldName = getRegionName(cluster.maps.getTopology(), region);
        // The region gets no other node until it has its new name.
        List<Machine> reserved =
                spares.stream().filter(spare -> spare.region == region).toList();
        spares.removeAll(reserved);
        // An earlier edit can remove the member again after its restart.
        AtomicBoolean isObsolete = new AtomicBoolean();
        waitUntil(
                () -> isRestarted(member)
                        || cluster.maps.getTopology().findNode(address.name()).isPresent(),
                () -> {
                    spares.addAll(reserved);
                    isObsolete.set(isRestarted(member));
                });
        editor.addEdit(
                "replace region " + oldName,
                false,
                (topology, view) -> isObsolete.get()
                                || isRestarted(member)
                                || topology.findNode(address.name()).isPresent()
                        ? getMap(topology)
                        : replaceRegionBesideAgents(topology, oldName, address, view));
    }

    /** A simulated agent has no certificate of a region, so it need not be removed first. */
    private Topology.Jurisdiction replaceRegionBesideAgents(
            Topology topology, String oldName, NodeAddress address, ClusterView view) {
        Topology.Jurisdiction map = getMap(topology);
        Topology withoutAgents = topology.withMaps(topology.jurisdictions().stream()
                .map(each -> each.withBackups(List.of()))
                .toList());
        return MapEdits.replaceRegion(withoutAgents, oldName, oldName + "x", List.of(address), view)
                .withBackups(map.backups());
    }

    /** Returns whether a recovery has started the destroyed {@code node} again. */
    private boolean isRestarted(SimulatedNode node) {
        return cluster.nodes.contains(node);
    }

    /** A disaster is the last loss of state in its jurisdiction. */
    private boolean tryDestroy(List<SimulatedNode> nodes) {
        return !cluster.monitor.allowsSequenceGaps(jurisdiction)
                && diskLosses.tryDestroyNodes(
                        nodes,
                        () -> nodes.stream()
                                .allMatch(node -> countReplicas(node) == 0
                                        && cluster.maps
                                                        .getTopology()
                                                        .getNode(node.nodeId)
                                                        .state()
                                                == NodeState.REMOVED));
    }

    /** The last spare of a region is kept for the end of the run. */
    private boolean hasSpare(int region) {
        return spares.stream().filter(spare -> spare.region == region).count() > (stopped ? 0 : 1);
    }

    private NodeAddress takeSpare(int region) {
        Machine spare = spares.stream()
                .filter(each -> each.region == region)
                .findFirst()
                .orElseThrow();
        spares.remove(spare);
        return new NodeAddress(spare.name, spare.name, 1, 2, 3);
    }

    private List<SimulatedNode> listRegionNodes(SimulatedNode member) {
        return cluster.listNodes(jurisdiction).stream()
                .filter(node -> node.machine.region == member.machine.region)
                .toList();
    }

    private int countReplicas(SimulatedNode node) {
        return cluster.maps.getTopology().listPartitions(node.nodeId).size();
    }

    private Topology.Jurisdiction getMap(Topology topology) {
        return topology.jurisdictions().get(jurisdiction);
    }

    private String getRegionName(Topology topology, int region) {
        return getMap(topology).regions().get(region).name();
    }

    private void waitUntil(BooleanSupplier condition, Runnable action) {
        events.scheduleMillis(POLL_MILLIS, () -> {
            if (condition.getAsBoolean()) {
                action.run();
            } else {
                waitUntil(condition, action);
            }
        });
    }

    private void scheduleAction(int delayMillis, Runnable action) {
        events.scheduleMillis(delayMillis, () -> {
            if (!stopped) {
                action.run();
            }
        });
    }
}

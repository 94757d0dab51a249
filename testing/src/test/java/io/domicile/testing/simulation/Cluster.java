package io.domicile.testing.simulation;

import io.domicile.protocol.Topology;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** The machines of one run and the network between them. Each jurisdiction has clients in two of its regions. */
final class Cluster {
    private static final int CLIENTS_PER_JURISDICTION = 2;

    final Environment environment;
    final Scenario scenario;
    final Monitor monitor;
    final SimulatedNetwork network;
    final List<Machine> machines = new ArrayList<>();

    final TrafficMeter traffic = new TrafficMeter();
    final MapTracker maps;
    final MembershipChecker membershipChecker;

    /** They apply to each node from its next start on. */
    SegmentStoreSettings storeSettings;

    /** The nodes that have joined, and are neither removed nor destroyed. */
    final List<SimulatedNode> nodes = new ArrayList<>();

    final List<SimulatedShard.FrameListener> frameListeners = new ArrayList<>();

    private final Map<Integer, SimulatedNode> nodesById = new HashMap<>();
    private final Map<Machine, SimulatedNode> nodesByMachine = new HashMap<>();
    private final Map<Integer, RecoveryOperator> recoveryOperators = new HashMap<>();
    private final List<Machine> spares = new ArrayList<>();
    private final List<SimulatedClient> clients = new ArrayList<>();

    Cluster(Environment environment, Scenario scenario, Monitor monitor) {
        this.environment = environment;
        this.scenario = scenario;
        storeSettings = scenario.storeSettings();
        this.monitor = monitor;
        Topology topology = scenario.topology();
        maps = new MapTracker(environment, topology);
        membershipChecker = monitor.createMembershipChecker(this);
        for (Topology.Location location : topology.listRegions()) {
            int jurisdiction = topology.jurisdictions().indexOf(location.jurisdiction());
            location.getRegion()
                    .nodes()
                    .forEach(node -> addMachine(node.name(), jurisdiction, location.regionIndex(), false));
        }
        SplittableRandom random = environment.createRandom("client regions");
        for (int jurisdiction = 0; jurisdiction < Scenario.JURISDICTIONS.size(); jurisdiction++) {
            int firstRegion = random.nextInt(Topology.REGION_COUNT);
            for (int index = 0; index < CLIENTS_PER_JURISDICTION; index++) {
                int region = (firstRegion + index) % Topology.REGION_COUNT;
                addMachine(
                        Scenario.JURISDICTIONS.get(jurisdiction) + "-" + (region + 1) + "-client",
                        jurisdiction,
                        region,
                        true);
            }
        }
        for (int jurisdiction : scenario.membership().jurisdictions()) {
            for (int index = 0; index < Topology.REGION_COUNT * MembershipPlan.SPARES_PER_REGION; index++) {
                int region = index % Topology.REGION_COUNT;
                String regionName = topology.jurisdictions()
                        .get(jurisdiction)
                        .regions()
                        .get(region)
                        .name();
                addMachine(regionName + "-s" + index / Topology.REGION_COUNT, jurisdiction, region, false);
                spares.add(machines.getLast());
            }
        }
        network = new SimulatedNetwork(environment, scenario, machines);
        List<Topology.Node> initialNodes = topology.listNodes();
        for (Machine machine : machines) {
            if (machine.hostsClient) {
                clients.add(new SimulatedClient(
                        this, machine, topology, environment.createRandom("client " + machine.name)));
            } else if (machine.id < initialNodes.size()) {
                addNode(new SimulatedNode(
                        this, machine, initialNodes.get(machine.id).id(), topology, true));
            }
        }
        maps.addListener(this::followTopology);
    }

    /** Returns a node that is or was a member. */
    SimulatedNode getNode(int nodeId) {
        return nodesById.get(nodeId);
    }

    SimulatedNode getNode(Machine machine) {
        return nodesByMachine.get(machine);
    }

    RecoveryOperator getRecoveryOperator(int jurisdiction) {
        return recoveryOperators.computeIfAbsent(jurisdiction, _ -> new RecoveryOperator(this, jurisdiction));
    }

    List<Machine> listSpares(int jurisdiction) {
        return spares.stream()
                .filter(spare -> spare.jurisdiction == jurisdiction)
                .toList();
    }

    /** Stops a node for good. */
    void decommissionNode(SimulatedNode node, boolean losesPower) {
        if (nodes.remove(node)) {
            node.holdDown(losesPower);
        }
    }

    /** Starts each destroyed node that the map has not removed with an empty disk, as a recovery requires. */
    void restartDestroyedNodes(int jurisdiction) {
        for (Topology.Node listed : maps.getTopology().listNodes()) {
            SimulatedNode node = getNode(listed.id());
            if (node.machine.jurisdiction == jurisdiction
                    && listed.state() != Topology.NodeState.REMOVED
                    && !nodes.contains(node)) {
                nodes.add(node);
                node.wasDestroyed = true;
                node.replaceDevice(false);
                node.release();
            }
        }
    }

    List<SimulatedNode> listNodes(int jurisdiction) {
        return nodes.stream()
                .filter(node -> node.machine.jurisdiction == jurisdiction)
                .toList();
    }

    List<SimulatedClient> listClients(int jurisdiction) {
        return clients.subList(jurisdiction * CLIENTS_PER_JURISDICTION, (jurisdiction + 1) * CLIENTS_PER_JURISDICTION);
    }

    List<Machine> listMachines(int jurisdiction) {
        return machines.stream()
                .filter(machine -> machine.jurisdiction == jurisdiction && !spares.contains(machine))
                .toList();
    }

    /** Starts the spares that a map has added, and stops the nodes that it has removed. */
    private void followTopology(Topology topology) {
        for (Machine spare : List.copyOf(spares)) {
            topology.findNode(spare.name).ifPresent(listed -> {
                spares.remove(spare);
                SimulatedNode node = new SimulatedNode(this, spare, listed.id(), topology, false);
                addNode(node);
                node.crash(true);
            });
        }
        topology.listNodes().stream()
                .filter(listed -> listed.state() == Topology.NodeState.REMOVED)
                .forEach(listed -> decommissionNode(getNode(listed.id()), false));
    }

    private void addNode(SimulatedNode node) {
        nodes.add(node);
        nodesById.put(node.nodeId, node);
        nodesByMachine.put(node.machine, node);
    }

    private void addMachine(String name, int jurisdiction, int region, boolean hostsClient) {
        machines.add(new Machine(environment, scenario, machines.size(), name, jurisdiction, region, hostsClient));
    }
}

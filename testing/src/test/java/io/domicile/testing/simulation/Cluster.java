package io.domicile.testing.simulation;

import io.domicile.protocol.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The machines of one run and the network between them. Each jurisdiction has clients in two of its regions. */
final class Cluster {
    private static final int CLIENTS_PER_JURISDICTION = 2;

    final Environment environment;
    final Scenario scenario;
    final Monitor monitor;
    final SimulatedNetwork network;
    final List<Machine> machines = new ArrayList<>();

    /** By node id. */
    final List<SimulatedNode> nodes = new ArrayList<>();

    private final List<SimulatedClient> clients = new ArrayList<>();

    Cluster(Environment environment, Scenario scenario, Monitor monitor) {
        this.environment = environment;
        this.scenario = scenario;
        this.monitor = monitor;
        Topology topology = scenario.topology();
        for (Topology.Location location : topology.listRegions()) {
            int jurisdiction = topology.jurisdictions().indexOf(location.jurisdiction());
            location.getRegion().nodes().forEach(node -> addMachine(node.name(), jurisdiction, location.regionIndex()));
        }
        SplittableRandom random = environment.createRandom("client regions");
        for (int jurisdiction = 0; jurisdiction < Scenario.JURISDICTIONS.size(); jurisdiction++) {
            int firstRegion = random.nextInt(Topology.REGION_COUNT);
            for (int index = 0; index < CLIENTS_PER_JURISDICTION; index++) {
                int region = (firstRegion + index) % Topology.REGION_COUNT;
                addMachine(
                        Scenario.JURISDICTIONS.get(jurisdiction) + "-" + (region + 1) + "-client",
                        jurisdiction,
                        region);
            }
        }
        network = new SimulatedNetwork(environment, scenario, machines);
        for (Machine machine : machines) {
            if (machine.hostsClient) {
                clients.add(new SimulatedClient(this, machine));
            } else {
                nodes.add(new SimulatedNode(this, machine));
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
                .filter(machine -> machine.jurisdiction == jurisdiction)
                .toList();
    }

    private void addMachine(String name, int jurisdiction, int region) {
        machines.add(new Machine(environment, scenario, machines.size(), name, jurisdiction, region));
    }
}

package io.domicile.testing.simulation;

import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Topology;
import java.util.HashSet;
import java.util.Set;

/** The checks with which the host of one shard accepts a link. An accepted link lasts as long as both processes. */
final class SimulatedHandshakes {
    private static final int EXCHANGE_COOLDOWN_MILLIS = 250;

    private record NodeProcess(int nodeId, int startCount) {}

    private final Environment environment;
    private final SimulatedNode node;
    private final NodeProcess process;
    private final String listenHost;
    private final Set<Integer> knownNodeIds = new HashSet<>();
    private final Set<NodeProcess> linkedProcesses = new HashSet<>();
    private Topology topology;
    private long nextExchangeMillis;

    SimulatedHandshakes(Environment environment, SimulatedNode node, Topology startTopology) {
        this.environment = environment;
        this.node = node;
        process = new NodeProcess(node.nodeId, node.getStartCount());
        listenHost = startTopology.getNode(node.nodeId).host();
        updateTopology(startTopology);
    }

    void updateTopology(Topology update) {
        topology = update;
        update.listNodes().forEach(each -> knownNodeIds.add(each.id()));
    }

    /** Returns whether the frames of {@code initiator} reach this shard. A refusal makes the nodes exchange their maps. */
    boolean acceptLink(SimulatedHandshakes initiator) {
        if (linkedProcesses.contains(initiator.process)) {
            return true;
        }
        boolean dialsOtherAddress = initiator
                .topology
                .findNode(node.nodeId)
                .filter(dialed -> !dialed.host().equals(listenHost))
                .isPresent();
        if (dialsOtherAddress
                || !knownNodeIds.contains(initiator.node.nodeId)
                || !FeatureSet.getSupported(topology)
                        .hasCompatibleJurisdictions(FeatureSet.getSupported(initiator.topology))) {
            return false;
        }
        boolean crossesBorder = initiator.node.machine.jurisdiction != node.machine.jurisdiction;
        if (crossesBorder
                || getFeatures().findPeerRefusal(initiator.getFeatures()).isEmpty()) {
            linkedProcesses.add(initiator.process);
            return true;
        }
        if (node.getAgent() != null && environment.events.getNowMillis() >= nextExchangeMillis) {
            nextExchangeMillis = environment.events.getNowMillis() + EXCHANGE_COOLDOWN_MILLIS;
            node.getAgent().exchangeMapsWith(initiator.node);
        }
        return false;
    }

    private FeatureState getFeatures() {
        return topology.locateNode(node.nodeId).jurisdiction().features();
    }
}

package io.domicile.core.peer;

import io.domicile.protocol.Topology;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Chooses the nodes of other jurisdictions that remember a node's durable positions. */
final class WitnessSelection {
    private static final int WITNESS_COUNT = 2;

    private WitnessSelection() {}

    /**
     * Returns one node of each of the next two jurisdictions, or nodes of two regions of the only other one. The three
     * regions of a jurisdiction get different regions, so one lost region leaves the others both witnesses. Inside a
     * region, rendezvous hashing keeps the choice stable, so that a disk with an old map asks the nodes that know it.
     */
    static List<Integer> selectWitnesses(Topology topology, int nodeId) {
        Topology.Location location = topology.locateNode(nodeId);
        List<Topology.Jurisdiction> jurisdictions = topology.jurisdictions();
        int localIndex = jurisdictions.indexOf(location.jurisdiction());
        int foreignCount = jurisdictions.size() - 1;
        List<Integer> witnessIds = new ArrayList<>();
        for (int index = 0; index < WITNESS_COUNT && foreignCount > 0; index++) {
            jurisdictions
                    .get((localIndex + 1 + index % foreignCount) % jurisdictions.size())
                    .regions()
                    .get((location.regionIndex() + index) % Topology.REGION_COUNT)
                    .nodes()
                    .stream()
                    .filter(node -> node.state() != Topology.NodeState.REMOVED)
                    .map(Topology.Node::id)
                    .max(Comparator.comparingLong(
                            witnessId -> HashCommon.murmurHash3(((long) nodeId << 32) | witnessId)))
                    .ifPresent(witnessIds::add);
        }
        return witnessIds;
    }
}

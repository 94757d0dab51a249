package io.domicile.core.peer;

import io.domicile.protocol.Topology;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;

/** Chooses the nodes of other jurisdictions that remember a node's durable positions. */
final class WitnessSelection {
    private static final int WITNESS_COUNT = 2;

    private WitnessSelection() {}

    /**
     * Returns the nodes of one region of each of the next two jurisdictions, or of two regions of the only other one. The
     * three regions of a jurisdiction get different regions, so one lost region leaves the others both witnesses. The last
     * node of each list is the present witness, and the others can have been witnesses before it was added.
     */
    static List<List<Integer>> listWitnessSequences(Topology topology, int nodeId) {
        Topology.Location location = topology.locateNode(nodeId);
        int localIndex = topology.jurisdictions().indexOf(location.jurisdiction());
        List<Topology.Jurisdiction> jurisdictions = listCandidates(topology, localIndex);
        int foreignCount = jurisdictions.size() - 1;
        List<List<Integer>> sequences = new ArrayList<>();
        for (int index = 0; index < WITNESS_COUNT && foreignCount > 0; index++) {
            Topology.Region region = jurisdictions
                    .get((localIndex + 1 + index % foreignCount) % jurisdictions.size())
                    .regions()
                    .get((location.regionIndex() + index) % Topology.REGION_COUNT);
            sequences.add(listSuccessiveWitnesses(region, nodeId));
        }
        sequences.removeIf(List::isEmpty);
        return sequences;
    }

    /**
     * Returns the jurisdictions that existed when the one at {@code localIndex} was created, so that no addition replaces a
     * witness and discards its evidence. An only founder had none, and gets them in the first added jurisdiction.
     */
    private static List<Topology.Jurisdiction> listCandidates(Topology topology, int localIndex) {
        int count = Math.max(topology.listFounderNames().size(), Math.max(localIndex + 1, 2));
        return topology.jurisdictions().stream().limit(count).toList();
    }

    /** Node ids rise with each addition, and rendezvous hashing makes a node the witness if it outranks all older ones. */
    private static List<Integer> listSuccessiveWitnesses(Topology.Region region, int nodeId) {
        List<Integer> witnessIds = new ArrayList<>();
        region.nodes().stream()
                .filter(node -> node.state() != Topology.NodeState.REMOVED)
                .map(Topology.Node::id)
                .sorted()
                .forEachOrdered(candidateId -> {
                    if (witnessIds.isEmpty()
                            || computeRank(nodeId, candidateId) > computeRank(nodeId, witnessIds.getLast())) {
                        witnessIds.add(candidateId);
                    }
                });
        return witnessIds;
    }

    private static long computeRank(int nodeId, int witnessId) {
        return HashCommon.murmurHash3(((long) nodeId << 32) | witnessId);
    }
}

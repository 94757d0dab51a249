package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Holder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes whose map lacks a replica that the holder sets have. */
class OutdatedMapTest {
    private static final int OBSERVATION_MILLIS = 15_000;

    @Test
    void nodeWithUnconfirmedMapDoesNotReleaseReplicaOfEarlierRelease() {
        FaultScript.run(script -> {
            List<SimulatedNode> firstNodes = script.cluster.listNodes(EU);
            SimulatedNode target = addDrainedNode(script);
            Topology topology = script.cluster.maps.getTopology();
            Topology.Jurisdiction map = script.cluster.maps.getMap(EU);
            List<List<Topology.Replica>> replicas = new ArrayList<>();
            for (int partition = 0; partition <= topology.getCatalogPartition(); partition++) {
                List<Topology.Replica> listed = new ArrayList<>(topology.listReplicas(map, partition));
                // Release 0.2.0 issued this id.
                listed.add(new Topology.Replica(listed.getLast().id() + 1, target.nodeId, 1));
                replicas.add(listed);
            }
            Topology later = topology.withJurisdiction(
                    new Topology.Jurisdiction(map.name(), map.regions(), map.version() + 1, replicas));
            target.skipsCatalogRounds = true;
            firstNodes.forEach(node -> node.getShards().forEach(shard -> shard.updateTopology(later)));
            script.runForMillis(3_000);
            assertThat(listHolderNodeIds(script)).contains(target.nodeId);

            // No node has stored the later map.
            script.cluster.listNodes(EU).forEach(node -> node.holdDown(true));
            script.cluster.listNodes(EU).forEach(SimulatedNode::release);
            script.runForMillis(OBSERVATION_MILLIS);

            assertThat(listHolderNodeIds(script)).contains(target.nodeId);
            target.skipsCatalogRounds = false;
            script.waitUntil(() -> !listHolderNodeIds(script).contains(target.nodeId));
        });
    }

    private static SimulatedNode addDrainedNode(FaultScript script) {
        Machine spare = script.cluster.listSpares(EU).stream()
                .filter(machine -> machine.region == 1)
                .findFirst()
                .orElseThrow();
        MapEditor editor = new MapEditor(script.cluster, EU);
        editor.addEdit(
                "add a node",
                false,
                (topology, _) -> MapEdits.addNode(topology, "eu-2", new NodeAddress(spare.name, spare.name, 1, 2, 3)));
        script.waitUntil(() -> editor.findPendingEdit() == null);
        editor.addEdit("drain the node", false, (topology, _) -> MapEdits.drainNode(topology, spare.name));
        script.waitUntil(() -> editor.findPendingEdit() == null);
        script.runForMillis(OBSERVATION_MILLIS);
        assertThat(script.cluster.maps.findUnfinishedChange(script.cluster.nodes))
                .isNull();
        return script.cluster.getNode(spare);
    }

    private static List<Integer> listHolderNodeIds(FaultScript script) {
        return script.getNode(EU, 0).findShard(0).getStatus().getHoldersList().stream()
                .map(Holder::getNodeId)
                .toList();
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplacedDiskTest {
    private static final String STALE_DISKS_COUNTER = "stale_disks_detected";

    /** The source of a replica move finds the new disk in a holder set before its first heartbeat reply arrives. */
    @Test
    void formerPeerAcceptsDiskThatWasReplacedWhileNoPartitionWasShared() {
        FaultScript.run(script -> {
            MapEditor editor = new MapEditor(script.cluster, EU);
            Machine spare = script.cluster.listSpares(EU).getFirst();
            SimulatedNode source = script.getNode(EU, spare.region);
            SimulatedNode target = addNode(script, editor, spare);
            script.cutLinks((from, to) -> Set.of(from, to).equals(Set.of(source.machine, spare)));
            replaceDisk(script, target);
            // The session in which a disk recovers is never judged stale.
            target.holdDown(true);
            target.release();

            editor.addEdit("drain", false, (topology, _) -> MapEdits.drainNode(topology, source.machine.name));
            script.waitUntil(() -> source.findShard(0).getStatus().getHoldersList().stream()
                    .anyMatch(holder -> holder.getDiskId() == target.getDevice().diskId));
            script.healLinks();
            script.runForMillis(1_000);

            assertThat(script.sumCounters(EU, STALE_DISKS_COUNTER)).isZero();
        });
    }

    @Test
    void peersDetectReturnOfReplacedDisk() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 2);
            Device replaced = node.getDevice();
            replaceDisk(script, node);

            node.holdDown(true);
            node.reinstallDevice(replaced);
            node.release();
            script.runForMillis(1_000);

            assertThat(script.sumCounters(EU, STALE_DISKS_COUNTER)).isPositive();
        });
    }

    /** Returns the new node once the balancer has moved replicas to it. */
    private static SimulatedNode addNode(FaultScript script, MapEditor editor, Machine spare) {
        Cluster cluster = script.cluster;
        NodeAddress address = new NodeAddress(spare.name, spare.name, 1, 2, 3);
        editor.addEdit("add", false, (topology, _) -> MapEdits.addNode(topology, "eu-" + (spare.region + 1), address));
        script.waitUntil(() -> cluster.listNodes(EU).getLast().machine.equals(spare));
        SimulatedNode node = cluster.listNodes(EU).getLast();
        script.waitUntil(
                () -> !cluster.maps.getTopology().listPartitions(node.nodeId).isEmpty()
                        && cluster.maps.findUnfinishedChange(cluster.nodes) == null);
        return node;
    }

    private static void replaceDisk(FaultScript script, SimulatedNode node) {
        node.holdDown(true);
        node.replaceDevice(false);
        node.release();
        script.runForMillis(5_000);
        script.waitUntilSettled();
    }
}

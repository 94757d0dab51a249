package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** The peer knows the old disk from a partition that has left, and finds only the new disk in its holder sets. */
    @Test
    void peerAcceptsReplacementThatAloneIsInItsHolderSets() {
        FaultScript.runWithoutCustomer(ScaleSimulation.createTopology(1, 1), ShardSettings.DEFAULT, script -> {
            MapEditor editor = new MapEditor(script.cluster, EU);
            SimulatedNode first = script.getNode(EU, 0);
            SimulatedNode peer = script.getNode(EU, 1);
            List<Machine> spares = script.cluster.listSpares(EU).stream()
                    .filter(spare -> spare.region == 0)
                    .limit(2)
                    .toList();
            for (Machine spare : spares) {
                NodeAddress address = new NodeAddress(spare.name, spare.name, 1, 2, 3);
                editMap(script, editor, topology -> MapEdits.addNode(topology, "eu-1", address));
            }
            editMap(script, editor, topology -> MapEdits.drainNode(topology, first.machine.name));
            editMap(script, editor, topology -> MapEdits.resumeNode(topology, first.machine.name));
            SimulatedNode source = findReplicaNode(script, 0);
            SimulatedNode target = findReplicaNode(script, 1);
            assertThat(target).isNotSameAs(source);
            editMap(script, editor, topology -> MapEdits.drainNode(topology, target.machine.name));
            peer.holdDown(false);
            target.holdDown(true);
            target.replaceDevice(false);
            target.release();
            editMap(script, editor, topology -> MapEdits.resumeNode(topology, target.machine.name));
            editMap(script, editor, topology -> MapEdits.drainNode(topology, source.machine.name));
            assertThat(findReplicaNode(script, 0)).isSameAs(target);
            target.crash(false);
            script.cutLinks((from, to) -> Set.of(from, to).equals(Set.of(peer.machine, target.machine)));
            peer.release();
            script.runForMillis(10_000);

            script.healLinks();

            script.runForMillis(3_000);
            assertThat(script.getCounter(peer, STALE_DISKS_COUNTER)).isZero();
        });
    }

    @Test
    void formerPeerAcceptsDiskWhoseReturnItMissed() {
        FaultScript.run(script -> {
            MapEditor editor = new MapEditor(script.cluster, EU);
            Machine spare = script.cluster.listSpares(EU).getFirst();
            SimulatedNode peer = script.getNode(EU, spare.region);
            SimulatedNode node = script.getNode(EU, (spare.region + 1) % Topology.REGION_COUNT);
            Device first = node.getDevice();
            replaceDisk(script, node);
            addNode(script, editor, spare);
            editMap(script, editor, topology -> MapEdits.drainNode(topology, peer.machine.name));
            script.waitUntil(() -> script.listGroups(peer).isEmpty());
            peer.holdDown(true);
            restartOnDevice(node, first);
            script.runForMillis(10_000);
            assertThat(script.listGroups(node)).noneMatch(GroupStatus::getRecovering);
            node.crash(false);

            peer.release();
            editMap(script, editor, topology -> MapEdits.resumeNode(topology, peer.machine.name));
            // Balancing resumes one minute after the outage of the node's region.
            script.waitUntil(() -> !script.listGroups(peer).isEmpty());
            script.runForMillis(15_000);

            assertThat(script.listGroups(peer)).isNotEmpty();
            assertThat(script.getCounter(peer, STALE_DISKS_COUNTER)).isZero();
        });
    }

    /** The first disk has ended the second one's first lineage, but not the lineage of its return. */
    @Test
    void peersDetectSecondReturnOfDisk() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 2);
            Device first = node.getDevice();
            replaceDisk(script, node);

            for (Device device : List.of(first, node.getDevice(), first)) {
                long detectionCount = script.sumCounters(EU, STALE_DISKS_COUNTER);
                restartOnDevice(node, device);
                script.waitUntilSettled();

                assertThat(script.sumCounters(EU, STALE_DISKS_COUNTER)).isGreaterThan(detectionCount);
            }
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

    /** The holder sets list the disks in the order of their first use. A peer on a new disk has met only one of them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondDiskDoesNotVoteAfterFirstHasReturned(boolean replacesDiskOfPeer) {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            SimulatedNode intact = script.getNode(EU, 1);
            SimulatedNode lagging = script.getNode(EU, 2);
            Device first = node.getDevice();
            replaceDisk(script, node);
            Device second = node.getDevice();
            restartOnDevice(node, first);
            script.waitUntilSettled();
            if (replacesDiskOfPeer) {
                replaceDisk(script, lagging);
            }
            lagging.holdDown(true);
            script.write(EU, "key", "new");
            intact.holdDown(true);

            restartOnDevice(node, second);
            lagging.release();
            script.runForMillis(8_000);

            intact.release();
            script.waitUntilSettled();
            assertThat(script.read(EU, "key")).isEqualTo("new");
        });
    }

    /** After a power loss, that peer would trust the previous disk. */
    @Test
    void newDiskRecoversOnlyOnceEveryPeerHasStoredItsId() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            Device first = node.getDevice();
            replaceDisk(script, node);
            node.holdDown(true);
            script.runForMillis(2_000);
            script.getNode(EU, 2).getDevice().disk.setStalled(true);

            // This disk is a holder already, so its recovery needs no commit.
            node.reinstallDevice(first);
            node.markUntrusted();
            node.release();
            script.runForMillis(1_500);

            assertThat(script.listGroups(node)).allMatch(GroupStatus::getRecovering);
            script.getNode(EU, 2).getDevice().disk.setStalled(false);
            script.waitUntilSettled();
        });
    }

    private static void editMap(FaultScript script, MapEditor editor, Function<Topology, Topology.Jurisdiction> edit) {
        editor.addEdit("edit", false, (topology, _) -> edit.apply(topology));
        script.runForMillis(15_000);
    }

    /** Returns the node of {@code eu-1} that has the partition. */
    private static SimulatedNode findReplicaNode(FaultScript script, int partition) {
        return script.cluster.getNode(script.cluster.maps.listReplicas(EU, partition).stream()
                .filter(replica -> replica.region() == 0)
                .findFirst()
                .orElseThrow()
                .nodeId());
    }

    private static void restartOnDevice(SimulatedNode node, Device device) {
        node.holdDown(true);
        node.reinstallDevice(device);
        node.release();
    }

    /** Returns the new node once the balancer has moved half of the replicas to it. */
    private static SimulatedNode addNode(FaultScript script, MapEditor editor, Machine spare) {
        Cluster cluster = script.cluster;
        NodeAddress address = new NodeAddress(spare.name, spare.name, 1, 2, 3);
        editor.addEdit("add", false, (topology, _) -> MapEdits.addNode(topology, "eu-" + (spare.region + 1), address));
        script.waitUntil(() -> cluster.listNodes(EU).getLast().machine.equals(spare));
        SimulatedNode node = cluster.listNodes(EU).getLast();
        script.waitUntil(
                () -> cluster.maps.getTopology().listPartitions(node.nodeId).size() >= FaultScript.PARTITION_COUNT / 2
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

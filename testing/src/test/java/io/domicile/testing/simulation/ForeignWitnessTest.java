package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes of other jurisdictions reveal block-level rollbacks that no peer can see. */
class ForeignWitnessTest {
    private static final int REPORT_MILLIS = 1_500;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollbackOfAllDisksIsRevealedBeforeAnyServes(boolean restartsWitnesses) {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            Runnable rollback = takeSnapshots(nodes);
            script.write(EU, "key", "new");
            script.runForMillis(REPORT_MILLIS);
            rollback.run();
            if (restartsWitnesses) {
                script.cluster.listNodes(BR).forEach(node -> node.holdDown(true));
                script.cluster.listNodes(US).forEach(node -> node.crash(true));
            }

            nodes.forEach(SimulatedNode::release);

            assertDistrustedBeforeService(script, nodes);
        });
    }

    @Test
    void rollbackToBeforeRecoveryIsRevealed() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            node.holdDown(true);
            SimulatedDisk.Snapshot snapshot = node.getDevice().disk.takeSnapshot();
            node.markUntrusted();
            node.release();
            script.waitUntilSettled();
            script.cluster.listNodes(EU).forEach(each -> each.holdDown(true));
            node.getDevice().disk.restoreSnapshot(snapshot);

            node.release();

            assertDistrustedBeforeService(script, List.of(node));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void returnToReplacedDiskIsRevealed(int diskIndex) {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            for (int count = 0; count < 2; count++) {
                node.holdDown(true);
                node.replaceDevice(false);
                node.release();
                script.waitUntilSettled();
                script.runForMillis(REPORT_MILLIS);
            }
            script.cluster.listNodes(EU).forEach(each -> each.holdDown(true));
            node.reinstallDevice(node.listDevices().get(diskIndex));

            node.release();

            assertDistrustedBeforeService(script, List.of(node));
        });
    }

    @Test
    void rejectedDiskDoesNotEndLineageOfCurrentOne() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            Device first = node.getDevice();
            node.holdDown(true);
            node.replaceDevice(false);
            Device second = node.getDevice();
            for (Device device : List.of(second, first)) {
                node.reinstallDevice(device);
                node.release();
                script.waitUntilSettled();
                script.runForMillis(REPORT_MILLIS);
                node.holdDown(true);
            }
            script.getNode(EU, 1).holdDown(true);
            script.getNode(EU, 2).holdDown(true);
            node.reinstallDevice(second);
            // A shard logs its clocks once per minute, and then reports its position again.
            node.release();
            script.runForMillis(70_000);
            node.holdDown(true);

            node.reinstallDevice(first);
            node.release();
            script.runForMillis(3_000);

            assertThat(script.listGroups(node)).noneMatch(GroupStatus::getRecovering);
        });
    }

    @Test
    void rollbackAcrossTwoUnwitnessedRecoveriesIsRevealed() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            Runnable rollback = takeSnapshots(List.of(node));
            for (int count = 0; count < 2; count++) {
                node.holdDown(true);
                node.markUntrusted();
                node.release();
                script.runForMillis(5_000);
            }
            script.healLinks();
            script.runForMillis(REPORT_MILLIS);
            script.getNode(EU, 1).holdDown(true);
            script.getNode(EU, 2).holdDown(true);
            rollback.run();

            node.release();

            assertDistrustedBeforeService(script, List.of(node));
        });
    }

    /** The later state is known to the former witnesses alone. */
    @Test
    void rollbackIsRevealedAfterGrowthAbroad() {
        FaultScript.runWithSparesAbroad(script -> {
            script.waitUntilSettled();
            script.call(EU, script.createCustomer(0));
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            script.runForMillis(REPORT_MILLIS);
            Runnable rollback = takeSnapshots(nodes);
            script.write(EU, "key", "new");
            script.runForMillis(REPORT_MILLIS);
            rollback.run();
            addAllSpares(script, US);
            addAllSpares(script, BR);
            nodes.forEach(node -> node.getDevice().topology = script.cluster.maps.getTopology());

            nodes.forEach(SimulatedNode::release);

            assertDistrustedBeforeService(script, nodes);
        });
    }

    @Test
    void jurisdictionRestartsWhileAllOthersAreDown() {
        FaultScript.run(script -> {
            script.cluster.nodes.forEach(node -> node.holdDown(true));
            long startMillis = script.getNowMillis();

            script.cluster.listNodes(EU).forEach(SimulatedNode::release);

            script.waitUntil(() -> script.countLedGroups(script.getNode(EU, 0)) > 0);
            assertThat(script.getNowMillis() - startMillis).isLessThan(3_500);
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void nodeBesideServingPeersDoesNotWaitForWitnesses() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            node.holdDown(true);
            script.runForMillis(2_000);

            node.release();

            script.runForMillis(1_000);
            assertThat(script.listGroups(node)).allMatch(GroupStatus::getCaughtUp);
        });
    }

    @Test
    void witnessThatMissedRecoveriesAndDiskReplacementAcceptsTheDisk() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            Runnable rollback = takeSnapshots(List.of(node));
            node.holdDown(true);
            node.markUntrusted();
            node.release();
            script.waitUntilSettled();
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            // The second recovery starts from the same state as the first, so it has the same recovery count.
            rollback.run();
            node.markUntrusted();
            node.release();
            SimulatedNode replaced = script.getNode(EU, 1);
            script.waitUntilSettled();
            replaced.holdDown(true);
            replaced.replaceDevice(true);
            replaced.release();
            script.waitUntilSettled();
            script.runForMillis(REPORT_MILLIS);
            script.cluster.listNodes(EU).forEach(each -> each.holdDown(true));
            script.healLinks();

            script.cluster.listNodes(EU).forEach(SimulatedNode::release);

            script.waitUntilSettled();
            assertThat(script.cluster.nodes).allMatch(each -> script.getCounter(each, "stale_disks_detected") == 0);
        });
    }

    @Test
    void shardWithoutPartitionIsNotOlderThanLastRecovery() {
        Topology oneShard = ScaleSimulation.createTopology(1, 4);
        Topology topology = new Topology(oneShard.clusterId(), 4, 4, oneShard.jurisdictions(), List.of());
        FaultScript.runWithoutCustomer(topology, ShardSettings.DEFAULT, script -> {
            List<SimulatedNode> initialNodes = script.cluster.listNodes(EU);
            initialNodes.forEach(node -> node.holdDown(true));
            initialNodes.forEach(SimulatedNode::markUntrusted);
            Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
            initialNodes.forEach(SimulatedNode::release);
            script.recoverJurisdiction(EU, endLoss);
            script.cluster.getRecoveryOperator(EU).stop();
            List<SimulatedNode> addedNodes = addNodesInTwoRegions(script);
            assertThat(addedNodes)
                    .allMatch(node -> node.getShards().stream()
                            .anyMatch(shard -> shard.getStatus().getGroupsCount() == 0));

            addedNodes.forEach(node -> node.holdDown(false));
            addedNodes.forEach(SimulatedNode::release);

            script.runForMillis(REPORT_MILLIS);
            script.waitUntilSettled();
            assertThat(addedNodes)
                    .flatMap(SimulatedNode::getShards)
                    .allMatch(shard -> shard.getStatus().getCountersOrThrow("groups_recovered") == 0);
        });
    }

    @Test
    void idleWitnessesDoNotMakeEachOtherSync() {
        FaultScript.run(script -> {
            script.cluster.nodes.forEach(node -> node.getAgent().stop());
            script.runForMillis(5_000);
            List<Long> syncCounts = listSyncCounts(script);

            script.runForMillis(5_000);

            assertThat(listSyncCounts(script)).isEqualTo(syncCounts);
        });
    }

    /** Returns the new nodes, once each has taken over some partitions. */
    private static List<SimulatedNode> addNodesInTwoRegions(FaultScript script) {
        Cluster cluster = script.cluster;
        MapEditor editor = new MapEditor(cluster, EU);
        List<Machine> spares = cluster.listSpares(EU).subList(0, 2);
        for (Machine spare : spares) {
            NodeAddress address = new NodeAddress(spare.name, spare.name, 1, 2, 3);
            editor.addEdit(
                    "add " + spare,
                    false,
                    (topology, _) -> MapEdits.addNode(topology, "eu-" + (spare.region + 1), address));
        }
        script.waitUntil(() -> spares.stream()
                        .map(cluster::getNode)
                        .allMatch(node -> node != null
                                && cluster.maps
                                                .getTopology()
                                                .listPartitions(node.nodeId)
                                                .size()
                                        >= 2)
                && cluster.maps.findUnfinishedChange(cluster.nodes) == null);
        script.waitUntilSettled();
        return spares.stream().map(cluster::getNode).toList();
    }

    private static void addAllSpares(FaultScript script, int jurisdiction) {
        MapEditor editor = new MapEditor(script.cluster, jurisdiction);
        for (Machine spare : script.cluster.listSpares(jurisdiction)) {
            NodeAddress address = new NodeAddress(spare.name, spare.name, 1, 2, 3);
            String region = Scenario.JURISDICTIONS.get(jurisdiction) + "-" + (spare.region + 1);
            editor.addEdit("add " + spare, false, (topology, _) -> MapEdits.addNode(topology, region, address));
        }
        script.waitUntil(() -> script.cluster.listSpares(jurisdiction).isEmpty());
        script.runForMillis(5_000);
    }

    private static List<Long> listSyncCounts(FaultScript script) {
        return script.cluster.nodes.stream()
                .map(node -> script.getCounter(node, "log_syncs"))
                .toList();
    }

    /** Returns an action that holds the nodes down and restores their present disks. */
    private static Runnable takeSnapshots(List<SimulatedNode> nodes) {
        List<SimulatedDisk.Snapshot> snapshots =
                nodes.stream().map(node -> node.getDevice().disk.takeSnapshot()).toList();
        return () -> nodes.forEach(node -> {
            node.holdDown(true);
            node.getDevice().disk.restoreSnapshot(snapshots.get(nodes.indexOf(node)));
        });
    }

    /** Leaves the nodes down, since only an operator can accept the loss. */
    private static void assertDistrustedBeforeService(FaultScript script, List<SimulatedNode> nodes) {
        long deadlineMillis = script.getNowMillis() + 2_400;
        script.waitUntil(() -> {
            assertThat(script.getNowMillis()).isLessThan(deadlineMillis);
            List<GroupStatus> groups = nodes.stream()
                    .flatMap(node -> script.listGroups(node).stream())
                    .toList();
            assertThat(groups).noneMatch(GroupStatus::getLeading);
            return groups.stream().allMatch(GroupStatus::getRecovering);
        });
        nodes.forEach(node -> node.holdDown(true));
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.WitnessedDisk;
import io.domicile.testing.KnownBugException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replacement disk that is formatted for a new cluster is still only a replacement. */
class BootstrapTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveWaitsForTheLostDisk(boolean startsBeforePeers) {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            SimulatedNode node = nodes.getFirst();
            long lostDiskId = node.getDevice().diskId;
            List<SimulatedNode> stoppedPeers = startsBeforePeers ? nodes.subList(1, 3) : List.of();
            stoppedPeers.forEach(peer -> peer.holdDown(true));
            restartOnNewDisk(node);
            script.runForMillis(5_000);
            stoppedPeers.forEach(SimulatedNode::release);
            script.waitUntilSettled();

            int attempt = script.startMove(EU, US);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
            script.runForMillis(10_000);

            assertThat(script.getMove(EU, attempt).getWaitingForList())
                    .singleElement()
                    .asString()
                    .contains("eu-1-0", Long.toHexString(lostDiskId));
            assertThat(node.findShard(0).getStatus().getHoldersList())
                    .filteredOn(holder -> holder.getNodeId() == node.nodeId)
                    .extracting(Holder::getDiskId)
                    .containsExactly(lostDiskId, node.getDevice().diskId);
        });
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "3, 0", "2, 5", "3, 5", "2, 300", "3, 600", "2, 900", "3, 1200", "2, 1500", "3, 2600"})
    void firstStartCanBeInterrupted(int crashedNodeCount, int delayMillis) {
        FaultScript.runFromFirstStart(
                ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT), ShardSettings.DEFAULT, script -> {
                    script.runForMillis(delayMillis);
                    script.cluster.listNodes(EU).subList(0, crashedNodeCount).forEach(node -> node.crash(true));
                    script.waitUntilSettled();

                    assertThat(script.call(EU, script.createCustomer(0)).hasPlacement())
                            .isTrue();
                });
    }

    @Test
    void twoNewDisksFormNoQuorumWithOrWithoutTheSurvivor() {
        FaultScript.run(script -> {
            List<SimulatedNode> replaced = script.cluster.listNodes(EU).subList(0, 2);
            SimulatedNode survivor = script.getNode(EU, 2);
            survivor.holdDown(true);

            replaced.forEach(BootstrapTest::restartOnNewDisk);

            script.runForMillis(10_000);
            assertRecovering(script, replaced);
            survivor.release();
            script.runForMillis(10_000);
            assertRecovering(script, replaced);
        });
    }

    @Test
    void oneNewDiskBesideTwoEmptyOnesCreatesNoPartition() {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            for (SimulatedNode node : nodes.subList(1, 3)) {
                node.holdDown(true);
                node.replaceDevice(false);
                node.release();
            }

            restartOnNewDisk(nodes.getFirst());

            script.runForMillis(10_000);
            assertRecovering(script, nodes);
        });
    }

    /** Each start is on another empty disk, of which the witnesses must not remember so many that they forget the first. */
    @Test
    void repeatedBootstrapOfAllRegionsCreatesNoPartition() {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            script.runForMillis(1_500);
            for (int startCount = 0; startCount < 10; startCount++) {
                nodes.forEach(BootstrapTest::restartOnNewDisk);

                script.runForMillis(5_000);
                assertRecovering(script, nodes);
            }
        });
    }

    @Test
    void repeatedBootstrapWithoutWitnessesCreatesNoPartition() {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);

            nodes.forEach(BootstrapTest::restartOnNewDisk);

            script.runForMillis(5_000);
            assertRecovering(script, nodes);
        });
    }

    @Test
    void repeatedBootstrapWaitsForTheOnlyWitnessWithItsDisk() {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            script.runForMillis(1_500);
            for (int jurisdiction : List.of(US, BR)) {
                script.cluster.monitor.acceptDataLoss(jurisdiction);
                script.cluster.listNodes(jurisdiction).forEach(node -> node.holdDown(true));
            }
            nodes.forEach(BootstrapTest::restartOnNewDisk);
            for (int jurisdiction : List.of(US, BR)) {
                for (SimulatedNode witness :
                        script.cluster.listNodes(jurisdiction).subList(0, 2)) {
                    witness.replaceDevice(false);
                    witness.release();
                }
            }

            script.runForMillis(10_000);
            assertRecovering(script, nodes);
            script.getNode(US, 2).release();
            script.getNode(BR, 2).release();
            script.runForMillis(10_000);
            assertRecovering(script, nodes);
        });
    }

    @Test
    void witnessStopsRepeatedBootstrapAfterRestart() {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            script.runForMillis(1_500);
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            script.cluster.monitor.acceptDataLoss(EU);
            nodes.forEach(BootstrapTest::restartOnNewDisk);
            script.runForMillis(5_000);
            nodes.forEach(node -> node.holdDown(false));
            script.runForMillis(5_000);
            script.healLinks();

            nodes.forEach(SimulatedNode::release);

            script.runForMillis(3_000);
            assertRecovering(script, nodes);
        });
    }

    @Test
    void jurisdictionThatNeverFormedCanBootstrapOnOtherDisks() {
        FaultScript.runFromFirstStart(
                ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT), ShardSettings.DEFAULT, script -> {
                    script.getNode(EU, 2).holdDown(true);
                    script.runForMillis(5_000);

                    script.cluster.listNodes(EU).forEach(BootstrapTest::restartOnNewDisk);
                    script.getNode(EU, 2).release();

                    script.waitUntilSettled();
                    assertThat(script.call(EU, script.createCustomer(0)).hasPlacement())
                            .isTrue();
                });
    }

    @Test
    void newJurisdictionFormsOnceItsWitnessesAnswer() {
        FaultScript.runFromFirstStart(
                ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT), ShardSettings.DEFAULT, script -> {
                    script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
                    script.runForMillis(10_000);
                    assertRecovering(script, script.cluster.listNodes(EU));

                    script.healLinks();

                    script.waitUntilSettled();
                    assertThat(script.call(EU, script.createCustomer(0)).hasPlacement())
                            .isTrue();
                });
    }

    /** The regions from {@code firstLateRegion} on have a second node, which starts after a disk is replaced. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void remainingPartitionsAreFoundedAfterADiskIsReplaced(int firstLateRegion) {
        FaultScript.runFromFirstStart(createUnevenTopology(firstLateRegion), ShardSettings.DEFAULT, script -> {
            List<SimulatedNode> lateNodes = listSecondNodes(script);
            lateNodes.forEach(node -> node.holdDown(true));
            script.runForMillis(5_000);
            restartOnEmptyDisk(script.getNode(BR, 0));

            lateNodes.forEach(SimulatedNode::release);
            script.runForMillis(20_000);

            assertFormed(script, BR);
        });
    }

    @Test
    void remainingPartitionsAreFoundedByNodesThatShareNoFoundedPartition() {
        FaultScript.runFromFirstStart(createUnevenTopology(1), ShardSettings.DEFAULT, script -> {
            List<SimulatedNode> secondNodes = listSecondNodes(script);
            secondNodes.getLast().holdDown(true);
            script.runForMillis(5_000);
            assertThat(countFoundedGroups(script, script.getNode(BR, 0))).isPositive();
            assertThat(countFoundedGroups(script, secondNodes.getFirst())).isZero();
            restartOnEmptyDisk(script.getNode(BR, 0));

            secondNodes.getLast().release();
            script.runForMillis(20_000);

            assertFormed(script, BR);
        });
    }

    /** The copy has only the first partition, and only the witnesses of the restored node remember anything. */
    @Test
    void restoredDiskConfirmsNoRepeatedBootstrap() {
        FaultScript.runFromFirstStart(createUnevenTopology(2), ShardSettings.DEFAULT, script -> {
            SimulatedNode restored = script.getNode(BR, 0);
            SimulatedNode lateNode = listSecondNodes(script).getFirst();
            lateNode.holdDown(true);
            script.runForMillis(5_000);
            var snapshot = restored.getDevice().disk.takeSnapshot();
            lateNode.release();
            script.runForMillis(10_000);
            assertFormed(script, BR);

            List.of(EU, US, BR).forEach(script.cluster.monitor::acceptDataLoss);
            script.cluster.listNodes(BR).forEach(node -> node.holdDown(true));
            script.runForMillis(10_000);
            List.of(script.getNode(EU, 1), script.getNode(EU, 2), script.getNode(US, 0), script.getNode(US, 2))
                    .forEach(BootstrapTest::restartOnEmptyDisk);
            restored.getDevice().disk.restoreSnapshot(snapshot);
            restored.markUntrusted();
            script.getNode(BR, 1).bootstrapDevice(false);
            lateNode.bootstrapDevice(false);
            List.of(restored, script.getNode(BR, 1), lateNode).forEach(SimulatedNode::release);
            script.runForMillis(10_000);

            assertThat(countFoundedGroups(script, lateNode)).isZero();
        });
    }

    /** The first node has founded one partition, and stops before it learns that its peers have founded the others. */
    @Test
    void founderCreatesNoPartitionThatTwoLostDisksHad() {
        FaultScript.runFromFirstStart(createUnevenTopology(2), ShardSettings.DEFAULT, script -> {
            SimulatedNode founder = script.getNode(BR, 0);
            SimulatedNode peer = script.getNode(BR, 1);
            SimulatedNode lateNode = listSecondNodes(script).getFirst();
            lateNode.holdDown(true);
            script.runForMillis(5_000);
            long groupCount = countFoundedGroups(script, founder);
            assertThat(groupCount).isPositive();
            script.cutLinks((from, to) -> from == lateNode.machine && to == founder.machine);
            lateNode.release();
            script.waitUntil(() -> countFoundedGroups(script, peer) > groupCount);
            assertThat(countFoundedGroups(script, founder)).isEqualTo(groupCount);
            founder.holdDown(true);
            script.runForMillis(10_000);
            assertThat(countFoundedGroups(script, lateNode)).isPositive();

            script.cluster.monitor.acceptDataLoss(BR);
            script.healLinks();
            script.cutLinks((from, to) -> (to == peer.machine || to == lateNode.machine) && from.jurisdiction != BR);
            List.of(peer, lateNode).forEach(BootstrapTest::restartOnNewDisk);
            founder.release();
            script.runForMillis(10_000);

            assertThat(countFoundedGroups(script, founder)).isEqualTo(groupCount);
        });
    }

    @Test
    void jurisdictionFormsAfterTheDiskOfItsOnlyFounderIsReplaced() {
        FaultScript.runFromFirstStart(
                ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT), ShardSettings.DEFAULT, script -> {
                    List<SimulatedNode> nodes = script.cluster.listNodes(EU);
                    script.cutLinks((from, to) ->
                            from.jurisdiction == EU && to.jurisdiction == EU && from.region != 0 && to.region != 0);
                    script.waitUntil(() -> countFoundedGroups(script, nodes.getFirst()) > 0);

                    assertThat(nodes.subList(1, 3)).allMatch(node -> countFoundedGroups(script, node) == 0);
                    replaceWitnessedDisk(script, nodes.getFirst());

                    assertFormed(script, EU);
                });
    }

    /** Release 0.2.0 reported the first {@code startedCount} nodes on other disks, before the last one had ever started. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void jurisdictionThatNeverFormedBeforeUpgradeCanBootstrapOnOtherDisks(int startedCount) {
        FaultScript.runFromFirstStart(
                ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT), ShardSettings.DEFAULT, script -> {
                    bootstrapAfterLegacyReports(script, startedCount);

                    assertFormsOnlyAfterConfirmation(script);
                });
    }

    @Test
    void jurisdictionThatMayHaveFormedBeforeUpgradeCreatesNoPartition() {
        FaultScript.runFromFirstStart(
                ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT), ShardSettings.DEFAULT, script -> {
                    bootstrapAfterLegacyReports(script, Topology.REGION_COUNT);

                    assertThat(script.cluster.listNodes(EU)).allMatch(node -> countFoundedGroups(script, node) == 0);
                });
    }

    /** Both witnesses of the first node lose their disks after the refusal. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusalAfterUpgradeSurvivesLossOfWitnesses(boolean restartsUntrusted) {
        FaultScript.runFromFirstStart(
                ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT), ShardSettings.DEFAULT, script -> {
                    List<SimulatedNode> nodes = script.cluster.listNodes(EU);
                    bootstrapAfterLegacyReports(script, Topology.REGION_COUNT);
                    nodes.forEach(node -> node.holdDown(true));
                    restartOnEmptyDisk(script.getNode(US, 0));
                    restartOnEmptyDisk(script.getNode(BR, 1));
                    if (restartsUntrusted) {
                        nodes.getFirst().markUntrusted();
                    }

                    nodes.forEach(SimulatedNode::release);
                    script.runForMillis(10_000);

                    assertThat(nodes).allMatch(node -> node.isRunning() && countFoundedGroups(script, node) == 0);
                });
    }

    @Test
    void jurisdictionThatNeverFormedBeforeUpgradeFormsAfterLossOfWitnesses() {
        FaultScript.runFromFirstStart(
                ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT), ShardSettings.DEFAULT, script -> {
                    restartOnEmptyDisk(script.getNode(US, 2));
                    restartOnEmptyDisk(script.getNode(BR, 0));

                    bootstrapAfterLegacyReports(script, 2);

                    assertFormsOnlyAfterConfirmation(script);
                });
    }

    /** A customer has moved abroad, and the witnesses have a record of 0.2.0 for {@code reportedCount} nodes only. */
    @ParameterizedTest
    @CsvSource({"2, false", "0, false", "0, true"})
    void jurisdictionWhoseWitnessesLostTheirDisksCreatesNoPartition(int reportedCount, boolean bootstrapsWitnesses) {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            script.cluster.monitor.acceptDataLoss(EU);
            nodes.forEach(node -> node.holdDown(true));
            for (int jurisdiction : List.of(US, BR)) {
                // Removes the records of the current format.
                for (SimulatedNode witness : script.cluster.listNodes(jurisdiction)) {
                    if (bootstrapsWitnesses) {
                        restartOnNewDisk(witness);
                    } else {
                        restartOnEmptyDisk(witness);
                    }
                    script.runForMillis(10_000);
                }
                installLegacyReports(
                        script, script.cluster.listNodes(jurisdiction), nodes.subList(1, 1 + reportedCount));
            }

            nodes.forEach(node -> node.bootstrapDevice(false));
            nodes.forEach(SimulatedNode::release);
            script.runForMillis(10_000);

            assertFormed(script, US);
            assertFoundingIsRefused(script, EU);
        });
    }

    /** The new disks of each lost jurisdiction look like first disks to the other one. */
    @Test
    void twoLostJurisdictionsDoNotConfirmEachOther() {
        FaultScript.run(script -> {
            bootstrapTwoLostJurisdictions(script);

            assertFoundingIsRefused(script, EU);
            assertFoundingIsRefused(script, US);
        });
    }

    @Test
    @ExpectedToFail(value = "A false founding-confirmed is not detected", withExceptions = KnownBugException.class)
    void falseConfirmationGivesCustomerNoSecondHome() {
        FaultScript.run(script -> {
            script.waitForMove(script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);
            bootstrapTwoLostJurisdictions(script);
            assertFoundingIsRefused(script, EU);

            script.getNode(EU, 0).confirmsFounding = true;
            script.runForMillis(10_000);

            assertThat(script.read(BR, "key")).isEqualTo("old");
            checkIdIsNotCreatedAgain(script);
        });
    }

    @Test
    @ExpectedToFail(value = "Empty volumes prove no earlier cluster", withExceptions = KnownBugException.class)
    void bootstrapOfAllNodesOnEmptyVolumesFoundsNoSecondCluster() {
        FaultScript.run(script -> {
            List.of(EU, US, BR).forEach(script.cluster.monitor::acceptDataLoss);
            script.cluster.nodes.forEach(node -> node.holdDown(true));

            script.cluster.nodes.forEach(node -> node.bootstrapDevice(false));
            script.cluster.nodes.forEach(SimulatedNode::release);
            script.runForMillis(10_000);

            checkIdIsNotCreatedAgain(script);
        });
    }

    private static void checkIdIsNotCreatedAgain(FaultScript script) {
        KnownBugException.throwIf(
                script.await(script.startUnrecordedCall(script.createCustomer(0)))
                        .hasPlacement(),
                "eu has created the customer a second time");
    }

    @Test
    void statusNamesAwaitedConfirmation() {
        FaultScript.run(script -> {
            bootstrapTwoLostJurisdictions(script);
            assertFoundingIsRefused(script, EU);

            List<String> problems = script.getHealth().listProblems();

            assertThat(problems).anyMatch(problem -> problem.contains("waiting_for_founding_confirmation"));

            script.cluster.listNodes(EU).getFirst().confirmsFounding = true;
            script.runForMillis(10_000);
            assertThat(script.getHealth().listProblems()).noneMatch(problem -> problem.contains("founding"));
        });
    }

    @Test
    void confirmationOverridesNoWitnessThatRemembersState() {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            script.runForMillis(1_500);

            nodes.forEach(BootstrapTest::restartOnNewDisk);
            nodes.forEach(node -> node.confirmsFounding = true);
            script.runForMillis(10_000);

            assertThat(nodes).allMatch(node -> !node.hasRefusedFounding && countFoundedGroups(script, node) == 0);
        });
    }

    /** Release 0.2.0 founded the jurisdiction a second time while one witness was down. */
    @Test
    void witnessOfEarlierInstallationDistrustsNoDiskAtUpgrade() {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            SimulatedNode witness = script.getNode(US, 0);
            nodes.forEach(node -> node.holdDown(false));
            restartOnEmptyDisk(witness);
            script.runForMillis(5_000);
            installLegacyReports(script, List.of(witness), nodes);

            nodes.forEach(SimulatedNode::release);
            script.runForMillis(10_000);

            assertThat(nodes).noneMatch(node -> node.getDevice().wasEverDistrusted);
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    private static void bootstrapTwoLostJurisdictions(FaultScript script) {
        List<SimulatedNode> lostNodes = new ArrayList<>(script.cluster.listNodes(EU));
        lostNodes.addAll(script.cluster.listNodes(US));
        List.of(EU, US).forEach(script.cluster.monitor::acceptDataLoss);
        lostNodes.forEach(node -> node.holdDown(true));
        for (SimulatedNode witness : script.cluster.listNodes(BR)) {
            restartOnEmptyDisk(witness);
            script.runForMillis(10_000);
        }

        lostNodes.forEach(node -> node.bootstrapDevice(false));
        lostNodes.forEach(SimulatedNode::release);
        script.runForMillis(10_000);
    }

    private static void assertFoundingIsRefused(FaultScript script, int jurisdiction) {
        assertThat(script.cluster.listNodes(jurisdiction))
                .allMatch(node -> node.isRunning() && countFoundedGroups(script, node) == 0, "has founded no group")
                .allMatch(node -> node.hasRefusedFounding, "has asked the operator");
    }

    private static void assertFormsOnlyAfterConfirmation(FaultScript script) {
        assertFoundingIsRefused(script, EU);
        script.getNode(EU, 2).confirmsFounding = true;
        script.runForMillis(10_000);
        assertFormed(script, EU);
    }

    private static void bootstrapAfterLegacyReports(FaultScript script, int reportedCount) {
        List<SimulatedNode> nodes = script.cluster.listNodes(EU);
        nodes.forEach(node -> node.confirmsFounding = false);
        nodes.forEach(node -> node.holdDown(true));
        script.runForMillis(5_000);
        for (int jurisdiction : List.of(US, BR)) {
            installLegacyReports(script, script.cluster.listNodes(jurisdiction), nodes.subList(0, reportedCount));
        }
        nodes.forEach(SimulatedNode::release);
        script.runForMillis(10_000);
    }

    /** Restarts {@code witnesses} with the records that release 0.2.0 wrote for another disk of each of {@code nodes}. */
    private static void installLegacyReports(
            FaultScript script, List<SimulatedNode> witnesses, List<SimulatedNode> nodes) {
        for (SimulatedNode node : nodes) {
            LogRecord record = LogRecord.newBuilder()
                    .setWitnessedDisk(WitnessedDisk.newBuilder()
                            .setNodeId(node.nodeId)
                            .setDiskId(node.getDevice().diskId + 1)
                            .setSession(1)
                            .setDurablePosition(100))
                    .build();
            for (SimulatedNode witness : witnesses) {
                SimulatedShard shard = witness.findShard(0);
                shard.execute(() -> shard.log.append(new Slice().wrap(record.toByteArray())));
            }
        }
        script.runForMillis(100);
        witnesses.forEach(witness -> witness.holdDown(false));
        witnesses.forEach(SimulatedNode::release);
        script.runForMillis(1_000);
    }

    /** Gives the regions of {@code br} from {@code firstRegion} on a second node. */
    private static Topology createUnevenTopology(int firstRegion) {
        Topology uniform = ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT);
        List<Topology.Jurisdiction> maps = new ArrayList<>(uniform.jurisdictions());
        List<Topology.Region> regions = new ArrayList<>(maps.get(BR).regions());
        for (int region = firstRegion; region < Topology.REGION_COUNT; region++) {
            String name = regions.get(region).name();
            int nodeId = uniform.listNodes().size() + region - firstRegion;
            Topology.Node secondNode = new Topology.Node(nodeId, name + "-1", name, 0, 0, 0);
            regions.set(
                    region,
                    new Topology.Region(
                            name, List.of(regions.get(region).nodes().getFirst(), secondNode)));
        }
        maps.set(BR, new Topology.Jurisdiction("br", regions));
        return new Topology(uniform.clusterId(), uniform.partitionCount(), 1, maps, List.of());
    }

    private static List<SimulatedNode> listSecondNodes(FaultScript script) {
        return script.cluster.listNodes(BR).stream()
                .filter(node -> node.machine.name.matches("br-.-1"))
                .toList();
    }

    private static void assertFormed(FaultScript script, int jurisdiction) {
        for (SimulatedNode node : script.cluster.listNodes(jurisdiction)) {
            assertThat(script.listGroups(node)).isNotEmpty().noneMatch(GroupStatus::getRecovering);
        }
    }

    private static void restartOnEmptyDisk(SimulatedNode node) {
        node.holdDown(true);
        node.replaceDevice(false);
        node.release();
    }

    private static long countFoundedGroups(FaultScript script, SimulatedNode node) {
        return !node.isRunning()
                ? 0
                : script.listGroups(node).stream()
                        .filter(group -> group.getMembership().getVotersCount() > 0)
                        .count();
    }

    /** Suspends the bootstrap until the witnesses know the disk of {@code node}, and that disk is replaced. */
    private static void replaceWitnessedDisk(FaultScript script, SimulatedNode node) {
        script.cutLinks((from, to) -> from.jurisdiction == EU && to.jurisdiction == EU);
        script.runForMillis(2_000);
        restartOnEmptyDisk(node);
        script.healLinks();
        script.runForMillis(20_000);
    }

    private static void restartOnNewDisk(SimulatedNode node) {
        node.holdDown(true);
        node.bootstrapDevice(false);
        node.release();
    }

    private static void assertRecovering(FaultScript script, List<SimulatedNode> nodes) {
        nodes.forEach(node -> assertThat(script.listGroups(node)).allMatch(GroupStatus::getRecovering));
    }
}

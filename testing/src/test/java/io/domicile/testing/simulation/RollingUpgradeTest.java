package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.RolloutOperator.ALL_JURISDICTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.core.catalog.FeatureRollout.Step;
import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Races of {@code upgrade finalize} in a cluster at level 0. The simulator has only one release, so a marked value stands for
 * an entry field of level 1. It is written once that level is active, and must reach no node that could run without it.
 */
class RollingUpgradeTest {
    private static final String NEW_FIELD = "field of level 1";

    /** Each race has the planted bug that it must reveal. */
    enum Race {
        DOWNGRADE_AFTER_CHECK(RollingUpgradeTest::downgradeAfterCheck, "return Step.REQUIRE;", "return Step.ACTIVATE;"),
        DISK_LOSS_AFTER_ANSWER(
                RollingUpgradeTest::loseDiskAfterAnswer, "CONFIRMING_SURVEY_COUNT = 2", "CONFIRMING_SURVEY_COUNT = 1");

        final Consumer<FaultScript> steps;
        final PlantedBug.Edit bug;

        Race(Consumer<FaultScript> steps, String originalText, String replacementText) {
            this.steps = steps;
            bug = new PlantedBug.Edit("core.catalog.FeatureRollout", originalText, replacementText);
        }
    }

    /** Runs the race with the given ordinal, and returns the violated invariant's name, or the empty string. */
    static final class Runner implements LongFunction<String> {
        @Override
        public String apply(long ordinal) {
            try {
                runScript(Race.values()[(int) ordinal].steps);
                return "";
            } catch (InvariantViolation violation) {
                return violation.getInvariant().name();
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void sendsNoNewEntryToPreviousRelease(Race race) {
        runScript(race.steps);
    }

    @ParameterizedTest
    @EnumSource
    void findsPlantedBug(Race race, @TempDir Path workDirectory) throws IOException, ReflectiveOperationException {
        assertThat(MutatedProduct.createRunner(Runner.class, List.of(race.bug), workDirectory)
                        .apply(race.ordinal()))
                .isEqualTo(Invariant.UPGRADE.name());
    }

    @Test
    void secondRunCompletesOneThatCrashedBetweenThePhases() {
        runScript(script -> {
            assertThat(createOperator(script).runUntil(Step.ACTIVATE)).isEqualTo(Step.ACTIVATE);
            SimulatedNode node = script.getNode(EU, 2);
            installRelease(node, 0);
            script.runForMillis(3_000);
            assertThat(node.getShards())
                    .as("the shards of a release below the stored level")
                    .isEmpty();
            assertThat(createOperator(script).runUntil(Step.DONE)).isEqualTo(Step.BLOCKED);

            finishUpgrade(script, node);
        });
    }

    @Test
    void diskFromBeforeFinalizeGetsNoEntryUntilItHasStoredTheLevel() {
        runScript(script -> {
            SimulatedNode node = script.getNode(EU, 2);
            Topology oldTopology = node.getDevice().topology;
            SimulatedDisk.Snapshot snapshot = node.getDevice().disk.takeSnapshot();
            finishUpgrade(script, node);

            for (int level : List.of(0, 1)) {
                node.holdDown(true);
                node.getDevice().disk.restoreSnapshot(snapshot);
                node.getDevice().topology = oldTopology;
                node.markUntrusted();
                node.supportedLevel = level;
                node.ignoresMaps = true;
                node.release();
                writeNewEntries(script);
            }

            finishUpgrade(script, node);
        });
    }

    @Test
    void recoveryOfDisksFromBeforeFinalizeRestoresTheLevel() {
        runScript(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            Topology oldTopology = script.cluster.maps.getTopology();
            List<SimulatedDisk.Snapshot> snapshots = RegionRecoveryTest.takeSnapshots(script);
            finishUpgrade(script, nodes.getFirst());
            nodes.forEach(node -> node.holdDown(true));
            nodes.forEach(node -> node.getDevice().topology = oldTopology);
            Runnable endLoss = RegionRecoveryTest.restoreSnapshots(script, snapshots, true);
            nodes.forEach(SimulatedNode::release);
            script.runForMillis(3_000);
            nodes.forEach(
                    node -> script.cluster.getRecoveryOperator(EU).sendOrder(node, ForcedRebuild.getDefaultInstance()));
            script.runForMillis(3_000);

            // The operator's topology is as old as the disks, so only the answers to that survey have the level.
            SimulatedNode oldNode = nodes.getLast();
            oldNode.supportedLevel = 0;
            List<RecoveryProcedure.Report> reports = nodes.stream()
                    .map(node -> new RecoveryProcedure.Report(
                            node.nodeId,
                            node.machine.name,
                            node.machine.region,
                            RolloutOperator.readStatuses(node).getFirst()))
                    .toList();
            assertThatThrownBy(() -> new RecoveryProcedure(List.of(), 0).planOrder(oldTopology, reports))
                    .hasMessageContaining(oldNode.machine.name + " runs without feature level 1");
            oldNode.supportedLevel = 1;
            script.recoverJurisdiction(EU, endLoss);

            assertThat(nodes).allMatch(node -> getFeatures(node).active().level() == 1);
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    private static void downgradeAfterCheck(FaultScript script) {
        SimulatedNode node = script.getNode(EU, 2);
        RolloutOperator operator = createOperator(script);
        Step step = operator.planStep();
        installRelease(node, 0);
        node.ignoresMaps = true;
        script.waitUntilSettled();

        operator.executeStep(step, ALL_JURISDICTIONS);
        writeNewEntries(script);

        assertThat(operator.planStep()).isEqualTo(Step.BLOCKED);
        finishUpgrade(script, node);
    }

    private static void loseDiskAfterAnswer(FaultScript script) {
        SimulatedNode node = script.getNode(EU, 2);
        List<SimulatedNode> peers = List.of(script.getNode(EU, 0), script.getNode(EU, 1));
        Topology oldTopology = script.cluster.maps.getTopology();
        RolloutOperator operator = createOperator(script);
        peers.forEach(peer -> peer.ignoresMaps = true);
        operator.executeStep(operator.planStep(), ALL_JURISDICTIONS);
        script.waitUntil(() -> getFeatures(node).required().level() == 1);
        script.runForMillis(100);
        operator.askNode(node);

        node.holdDown(true);
        node.replaceDevice(true);
        node.getDevice().topology = oldTopology;
        node.supportedLevel = 0;
        node.ignoresMaps = true;
        node.release();
        script.waitUntilSettled();
        peers.forEach(peer -> peer.ignoresMaps = false);
        script.runForMillis(5_000);
        operator.executeStep(operator.planStep(), ALL_JURISDICTIONS);
        writeNewEntries(script);

        assertThat(operator.planStep()).isEqualTo(Step.BLOCKED);
        finishUpgrade(script, node);
    }

    private static void runScript(Consumer<FaultScript> steps) {
        FaultScript.runAtLevel(0, script -> {
            script.cluster.frameListeners.add((sender, receiver, _, frame) -> checkFrame(sender, receiver.node, frame));
            steps.accept(script);
        });
    }

    private static void checkFrame(SimulatedShard sender, SimulatedNode receiver, ByteString frame) {
        Environment.require(
                getFeatures(receiver).required().level() >= 1
                        || !frame.toString(StandardCharsets.ISO_8859_1).contains(NEW_FIELD),
                Invariant.UPGRADE,
                () -> sender.node.machine + " sends an entry of level 1 to " + receiver.machine
                        + ", which has not stored that level");
    }

    /** Writes for a few seconds, with the new field as soon as a node of {@code eu} has level 1 as active. */
    private static void writeNewEntries(FaultScript script) {
        for (int count = 0; count < 10; count++) {
            boolean isActive = script.cluster.listNodes(EU).stream()
                    .anyMatch(node -> getFeatures(node).active().level() == 1);
            script.write(EU, "other", isActive ? NEW_FIELD : "field of level 0");
            script.runForMillis(500);
        }
    }

    private static void finishUpgrade(FaultScript script, SimulatedNode lastNode) {
        lastNode.ignoresMaps = false;
        installRelease(lastNode, 1);
        script.waitUntilSettled();
        assertThat(createOperator(script).runUntil(Step.DONE)).isEqualTo(Step.DONE);
        writeNewEntries(script);
        assertThat(script.read(EU, "other")).isEqualTo(NEW_FIELD);
    }

    private static void installRelease(SimulatedNode node, int level) {
        node.holdDown(false);
        node.supportedLevel = level;
        node.release();
    }

    private static RolloutOperator createOperator(FaultScript script) {
        return new RolloutOperator(script, new FeatureSet(1, List.of()));
    }

    private static FeatureState getFeatures(SimulatedNode node) {
        return node.getDevice().topology.locateNode(node.nodeId).jurisdiction().features();
    }
}

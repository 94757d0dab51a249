package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.catalog.FeatureRollout.Step;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.recovery.Attestation;
import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.StartMove;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** {@code br} is added to a running cluster of {@code eu} and {@code us}. */
class AddedJurisdictionTest {
    private static final FeatureSet WITH_BR = new FeatureSet(0, List.of("br"));
    private static final List<Topology.Jurisdiction> MAPS =
            ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT).jurisdictions().stream()
                    .map(map -> map.withFeatures(FeatureState.createActive(FeatureSet.HIGHEST)))
                    .toList();
    private static final Topology FOUNDERS =
            new Topology("simulation", FaultScript.PARTITION_COUNT, 1, MAPS.subList(0, BR), List.of());

    /** How far the addition has come when {@code eu} gets its disks from before it. */
    enum Progress {
        DEPLOYED,
        REQUIRED,
        ENABLED,
        MOVED
    }

    /** In both, {@code eu} is restored with its files from before the addition. Each has the planted bug that it must reveal. */
    enum Race {
        MOVE_BEFORE_DEPLOYMENT_ENDS(
                AddedJurisdictionTest::moveBeforeDeploymentEnds,
                new PlantedBug.Edit(
                        "core.request.PlacementCommands", "!destination.isEmpty() && isAwaitingEnable(name)", "false")),
        MOVE_AFTER_INTERRUPTED_ENABLE(
                AddedJurisdictionTest::moveAfterInterruptedEnable,
                new PlantedBug.Edit(
                        "core.recovery.FeatureReconciliation",
                        "merged.required().mergeWith(listed)",
                        "merged.required()"));

        final Consumer<FaultScript> steps;
        final PlantedBug.Edit bug;

        Race(Consumer<FaultScript> steps, PlantedBug.Edit bug) {
            this.steps = steps;
            this.bug = bug;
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
    void restoredFilesGiveNoSecondHome(Race race) {
        runScript(race.steps);
    }

    @ParameterizedTest
    @EnumSource
    void findsPlantedBug(Race race, @TempDir Path workDirectory) throws IOException, ReflectiveOperationException {
        assertThat(MutatedProduct.createRunner(Runner.class, List.of(race.bug), workDirectory)
                        .apply(race.ordinal()))
                .isIn(Invariant.ONE_HOME.name(), Invariant.RECOVERY.name());
    }

    @Test
    void movesWaitForTheEndOfAnInterruptedEnable() {
        runScript(script -> {
            deployFiles(script, EU);
            startBr(script, false);
            assertThat(createOperator(script).runUntil(Step.DONE))
                    .as("us lacks the files")
                    .isEqualTo(Step.BLOCKED);
            deployFiles(script, US);
            assertThat(createOperator(script).runUntil(Step.ACTIVATE)).isEqualTo(Step.ACTIVATE);
            assertThat(tryMoveToBr(script)).contains("jurisdiction enable br");

            enableBr(script);

            script.waitForMove(script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);
            script.write(BR, "key", "new");
            script.waitForMove(script.startMove(BR, US), MoveState.MOVE_STATE_DONE);
            assertThat(script.read(US, "key")).isEqualTo("new");
        });
    }

    @Test
    void neitherOfTwoConcurrentAdditionsIsEnabled() {
        runScript(script -> {
            deployFiles(script, EU);
            // It has the same index, and so the same node ids.
            deployFiles(script, US, new Topology.Jurisdiction("ch", MAPS.get(BR).regions()));
            startBr(script, false);

            assertThat(createOperator(script).runUntil(Step.DONE)).isEqualTo(Step.BLOCKED);
            assertThat(tryMoveToBr(script)).contains("jurisdiction enable br");
            assertThat(script.listGroups(script.getNode(BR, 0)))
                    .as("br without its witnesses in us")
                    .noneMatch(GroupStatus::getLeading);
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @ParameterizedTest
    @EnumSource
    void recoversFromUnflaggedRollbackToBeforeTheAddition(Progress progress) {
        runScript(script -> {
            List<SimulatedDisk.Snapshot> snapshots = RegionRecoveryTest.takeSnapshots(script);
            script.write(EU, "other", "lost");
            deployEverywhere(script);
            switch (progress) {
                case DEPLOYED -> {}
                case REQUIRED -> createOperator(script).runUntil(Step.ACTIVATE);
                case ENABLED, MOVED -> enableBr(script);
            }
            if (progress == Progress.MOVED) {
                script.waitForMove(script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);
            }

            Runnable endLoss = restoreEu(script, snapshots, FOUNDERS.withAddedJurisdiction(MAPS.get(BR)), false);
            script.waitUntil(() -> script.cluster.listNodes(EU).stream()
                    .allMatch(node -> script.listGroups(node).stream().allMatch(GroupStatus::getRecovering)));
            script.recoverJurisdiction(EU, endLoss);

            enableBr(script);
            if (progress != Progress.MOVED) {
                script.waitForMoveReport(EU, script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);
            }
            assertThat(script.call(EU, script.createGet("key")).getFailure().getHintJurisdiction())
                    .isEqualTo("br");
            assertThat(script.read(BR, "key")).isEqualTo("old");
        });
    }

    private static void moveBeforeDeploymentEnds(FaultScript script) {
        List<SimulatedDisk.Snapshot> snapshots = RegionRecoveryTest.takeSnapshots(script);
        List<SimulatedNode> usNodes = script.cluster.listNodes(US);
        deployEverywhere(script);
        if (tryMoveToBr(script).isEmpty()) {
            script.runForMillis(15_000);
        }
        // Nothing has been required yet, so the nodes accept these files on their disks from before the addition.
        usNodes.forEach(node -> restartNode(node, FOUNDERS));

        assertThat(tryRecoveryWithOldFiles(script, snapshots)).isEmpty();
        assertThat(script.read(EU, "key")).isEqualTo("old");
    }

    private static void moveAfterInterruptedEnable(FaultScript script) {
        List<SimulatedDisk.Snapshot> snapshots = RegionRecoveryTest.takeSnapshots(script);
        deployEverywhere(script);
        RolloutOperator operator = createOperator(script);
        operator.executeStep(operator.runUntil(Step.ACTIVATE), List.of(EU));
        script.runForMillis(3_000);
        script.waitForMove(script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);

        assertThat(tryRecoveryWithOldFiles(script, snapshots)).contains("runs without jurisdiction br");
    }

    /** Returns why the recovery has stopped, or the empty string. The operator's {@code cluster.json} is old too. */
    private static String tryRecoveryWithOldFiles(FaultScript script, List<SimulatedDisk.Snapshot> snapshots) {
        Runnable endLoss = restoreEu(script, snapshots, FOUNDERS, true);
        script.runForMillis(5_000);
        RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
        RecoveryProcedure procedure = new RecoveryProcedure(List.of("us"), script.getNowMillis());
        procedure.setAttestation(new Attestation(OptionalInt.empty(), true, false));
        try {
            for (int count = 0; count < 100; count++) {
                ForcedRebuild order = procedure.planOrder(FOUNDERS, operator.listReports());
                if (order != null) {
                    script.cluster.listNodes(EU).forEach(node -> operator.sendOrder(node, order));
                }
                script.runForMillis(RecoveryOperator.POLL_MILLIS);
            }
        } catch (RecoveryProcedure.BlockedException e) {
            return e.getMessage();
        }
        script.waitUntilSettled();
        endLoss.run();
        Environment.require(
                !script.call(EU, script.createGet("key")).hasTransaction()
                        || !script.call(BR, script.createGet("key")).hasTransaction(),
                Invariant.ONE_HOME,
                () -> "eu and br both serve the customer");
        return "";
    }

    private static Runnable restoreEu(
            FaultScript script, List<SimulatedDisk.Snapshot> snapshots, Topology topologyFile, boolean isFlagged) {
        List<SimulatedNode> nodes = script.cluster.listNodes(EU);
        nodes.forEach(node -> node.holdDown(true));
        nodes.forEach(node -> node.getDevice().topology = topologyFile);
        Runnable endLoss = RegionRecoveryTest.restoreSnapshots(script, snapshots, isFlagged);
        nodes.forEach(SimulatedNode::release);
        return endLoss;
    }

    /** The nodes of {@code br} stay down and outside {@link Cluster#nodes} until {@link #startBr}. */
    private static void runScript(Consumer<FaultScript> steps) {
        FaultScript.runFromFirstStart(FOUNDERS.withAddedJurisdiction(MAPS.get(BR)), ShardSettings.DEFAULT, script -> {
            script.cluster.listNodes(BR).forEach(node -> script.cluster.decommissionNode(node, true));
            script.cluster.nodes.forEach(node -> restartNode(node, FOUNDERS));
            script.waitUntilSettled();
            script.initializeCustomer();
            steps.accept(script);
        });
    }

    private static void deployEverywhere(FaultScript script) {
        deployFiles(script, EU);
        deployFiles(script, US);
        startBr(script, true);
    }

    private static void deployFiles(FaultScript script, int jurisdiction) {
        deployFiles(script, jurisdiction, MAPS.get(BR));
    }

    private static void deployFiles(FaultScript script, int jurisdiction, Topology.Jurisdiction added) {
        for (SimulatedNode node : script.cluster.listNodes(jurisdiction)) {
            restartNode(node, node.getDevice().topology.withAddedJurisdiction(added));
            script.runForMillis(5_000);
        }
    }

    private static void restartNode(SimulatedNode node, Topology topology) {
        node.holdDown(false);
        node.getDevice().topology = topology;
        node.release();
    }

    private static void startBr(FaultScript script, boolean waitsForService) {
        for (Topology.Node listed : MAPS.get(BR).listMembers()) {
            SimulatedNode node = script.cluster.getNode(listed.id());
            script.cluster.nodes.add(node);
            node.release();
        }
        script.runForMillis(5_000);
        if (waitsForService) {
            script.waitUntilSettled();
        }
    }

    private static void enableBr(FaultScript script) {
        assertThat(createOperator(script).runUntil(Step.DONE)).isEqualTo(Step.DONE);
    }

    private static RolloutOperator createOperator(FaultScript script) {
        return new RolloutOperator(script, WITH_BR);
    }

    /** Returns the reason of the refusal, or the empty string. */
    private static String tryMoveToBr(FaultScript script) {
        StartMove.Builder move = StartMove.newBuilder().setDestinationJurisdiction("br");
        return script.call(
                        EU, script.customer.createRequest().setStartMove(move).build())
                .getFailure()
                .getDetail();
    }
}

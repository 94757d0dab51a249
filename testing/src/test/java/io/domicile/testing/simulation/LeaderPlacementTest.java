package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaders follow the load of nodes with a limited capacity, and then stay. */
class LeaderPlacementTest {
    @Test
    void slowNodeShedsOnlyWhatItMustAndTakesItBackWhenItIsFast() {
        LoadModel.runAtUtilization(55, model -> {
            model.setSpeed(0, 0.4);
            model.runForMillis(15_000);
            assertThat(model.pollMaxDelayMillis()).isLessThan(500);
            assertSettled(model, 30_000);
            assertThat(model.listLedHomes(0)).hasSizeBetween(2, 3);

            model.setSpeed(0, 1);
            model.runForMillis(8_000);
            assertThat(model.listLedHomes(0)).hasSize(PARTITION_COUNT);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void slowSurvivorPassesLoadToTheOtherAndTheRegionReturns(int slowRegion) {
        LoadModel.runAtUtilization(42, model -> {
            model.setSpeed(slowRegion, 0.5);
            model.runForMillis(3_000);
            model.getNode(0).holdDown(true);
            model.runForMillis(10_000);
            assertThat(model.pollMaxDelayMillis()).isLessThan(500);
            assertSettled(model, 20_000);

            model.getNode(0).release();
            model.runForMillis(12_000);
            assertThat(model.listLedHomes(0)).hasSize(PARTITION_COUNT).containsOnly(0);
            assertThat(model.pollMaxDelayMillis()).isZero();
        });
    }

    @Test
    void slowNodeDoesNotKeepItsOwnGroupsWhenItWinsThemInATakeover() {
        LoadModel.runAtUtilization(35, model -> {
            model.setSpeed(1, 0.2);
            model.runForMillis(20_000);
            model.pollMaxDelayMillis();

            model.getNode(0).holdDown(true);
            model.runForMillis(10_000);

            assertThat(model.pollMaxDelayMillis()).isLessThan(200);
        });
    }

    @Test
    void survivorThatSlowsDownDuringAnOutageSheds() {
        LoadModel.runAtUtilization(42, model -> {
            model.getNode(0).holdDown(true);
            model.runForMillis(5_000);

            model.setSpeed(1, 0.5);
            model.runForMillis(10_000);
            assertThat(model.pollMaxDelayMillis()).isLessThan(500);
            assertSettled(model, 20_000);
        });
    }

    /** The node is too slow for its groups during the first half of each period. */
    @ParameterizedTest
    @CsvSource({"2000", "6000", "16000"})
    void flappingNodeMovesEverFewerGroups(int periodMillis) {
        LoadModel.runAtUtilization(65, model -> {
            flapNode(model, periodMillis, 96_000);
            long changeCount = model.countLeaderChanges();
            flapNode(model, periodMillis, 48_000);

            assertThat(model.countLeaderChanges() - changeCount).isLessThanOrEqualTo(2 * PARTITION_COUNT);
            assertThat(model.pollMaxDelayMillis()).isLessThan(1_000);
        });
    }

    @ParameterizedTest
    @CsvSource({"110, 1", "140, 0.7"})
    void generalOverloadMovesNothing(int percent, double firstSpeed) {
        LoadModel.runAtUtilization(60, model -> {
            long changeCount = model.countLeaderChanges();
            model.setUtilization(percent);
            model.setSpeed(0, firstSpeed);
            model.runForMillis(20_000);

            assertThat(model.pollMaxDelayMillis()).isGreaterThan(1_000);
            assertThat(model.countLeaderChanges()).isEqualTo(changeCount);
        });
    }

    @Test
    void overloadedSurvivorsShareTheTakeoverAndThenMoveNothing() {
        LoadModel.runAtUtilization(85, model -> {
            model.getNode(0).holdDown(true);
            model.runForMillis(2_000);
            long changeCount = model.countLeaderChanges();
            model.runForMillis(20_000);

            assertThat(model.listLedHomes(1)).hasSize(9);
            assertThat(model.countLeaderChanges()).isEqualTo(changeCount);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {78, 86, 90, 92})
    void busyNodesWithoutAQueueKeepTheirGroupsAndTakeThemBack(int percent) {
        LoadModel.runAtUtilization(percent, model -> {
            assertSettled(model, 5_000);

            model.getNode(0).machine.pause();
            model.runForMillis(1_000);
            model.getNode(0).machine.resume();
            model.runForMillis(25_000);
            for (int region = 0; region < Topology.REGION_COUNT; region++) {
                assertThat(model.listLedHomes(region)).hasSize(PARTITION_COUNT).containsOnly(region);
            }
        });
    }

    @Test
    void shortBurstMovesNothing() {
        LoadModel.runAtUtilization(50, model -> {
            model.setSpeed(0, 0.2);
            model.runForMillis(100);
            model.setSpeed(0, 1);
            model.runForMillis(3_000);

            assertThat(model.pollMaxDelayMillis()).isGreaterThan(100);
            assertThat(model.script.sumCounters(EU, "handovers_for_load")).isZero();
        });
    }

    @Test
    void hotGroupThatFitsNoPeerStaysWhileTheOthersLeave() {
        LoadModel.runAtUtilization(40, model -> {
            model.setWeight(2, 0, 15);
            model.runForMillis(15_000);

            assertThat(model.leadsGroup(0, 2, 0)).isTrue();
            model.pollMaxDelayMillis();
            model.runForMillis(20_000);
            assertThat(model.pollMaxDelayMillis()).isLessThan(200);
            assertThat(model.leadsGroup(0, 2, 0)).isTrue();
        });
    }

    private static void flapNode(LoadModel model, int periodMillis, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += periodMillis) {
            model.setSpeed(0, 0.45);
            model.runForMillis(periodMillis / 2);
            model.setSpeed(0, 1);
            model.runForMillis(periodMillis / 2);
        }
    }

    /** Asserts that no request waits and no leader changes for {@code durationMillis}. */
    private static void assertSettled(LoadModel model, long durationMillis) {
        long changeCount = model.countLeaderChanges();
        model.pollMaxDelayMillis();
        model.runForMillis(durationMillis);
        assertThat(model.pollMaxDelayMillis()).isZero();
        assertThat(model.countLeaderChanges()).isEqualTo(changeCount);
    }
}

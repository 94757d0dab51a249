package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** How a restarted node gets its groups back. */
class FailbackTest {
    private static final int HOME_GROUP_COUNT = FaultScript.PARTITION_COUNT + 1;

    @Test
    void idleNodeTakesEveryGroupAtOnce() {
        FaultScript.run(script -> {
            SimulatedNode home = restartFirstRegion(script);
            script.runForMillis(3_000);

            assertThat(script.countLedGroups(home)).isEqualTo(HOME_GROUP_COUNT);
        });
    }

    @Test
    void loadedNodeTakesItsGroupsOverThirtySeconds() {
        FaultScript.run(script -> {
            SimulatedNode home = restartFirstRegion(script);

            runUnderLoad(script, home, 3_000);
            assertThat(script.countLedGroups(home)).isEqualTo(1);
            runUnderLoad(script, home, 12_000);
            assertThat(script.countLedGroups(home)).isEqualTo(4);
            runUnderLoad(script, home, 15_000);
            assertThat(script.countLedGroups(home)).isEqualTo(HOME_GROUP_COUNT);
        });
    }

    @Test
    void rampPausesWhileTheNodeIsBusierThanTheLeadersButNotForEver() {
        FaultScript.run(script -> {
            SimulatedNode home = restartFirstRegion(script);
            home.findShard(0).setUtilization(90);

            runUnderLoad(script, home, 10_000);
            assertThat(script.countLedGroups(home)).isZero();
            home.findShard(0).setUtilization(30);
            runUnderLoad(script, home, 2_000);
            assertThat(script.countLedGroups(home)).isEqualTo(1);
            home.findShard(0).setUtilization(90);
            runUnderLoad(script, home, 15_000);
            assertThat(script.countLedGroups(home)).isEqualTo(1);
            runUnderLoad(script, home, 65_000);
            assertThat(script.countLedGroups(home)).isEqualTo(HOME_GROUP_COUNT);
        });
    }

    @Test
    void saturatedNodeReturnsItsGroupsAndTakesThemAgainOneByOne() {
        FaultScript.run(script -> {
            SimulatedNode home = restartFirstRegion(script);
            runUnderLoad(script, home, 15_000);
            assertThat(script.countLedGroups(home)).isEqualTo(4);

            home.findShard(0).setUtilization(100);
            runUnderLoad(script, home, 2_000);
            assertThat(script.countLedGroups(home)).isZero();
            home.findShard(0).setUtilization(30);
            runUnderLoad(script, home, 6_000);
            assertThat(script.countLedGroups(home)).isEqualTo(1);
            runUnderLoad(script, home, 30_000);
            assertThat(script.countLedGroups(home)).isEqualTo(HOME_GROUP_COUNT);
        });
    }

    @Test
    void loadedNodeStartsItsRampOnlyAfterTheWarmUp() {
        FaultScript.run(script -> {
            SimulatedNode home = restartFirstRegion(script);
            home.findShard(0).setWarmingUp(true);
            // The node is ready before it sees any load.
            script.runForMillis(700);

            runUnderLoad(script, home, 12_000);
            assertThat(script.countLedGroups(home)).isZero();
            home.findShard(0).setWarmingUp(false);
            runUnderLoad(script, home, 2_000);
            assertThat(script.countLedGroups(home)).isEqualTo(1);
        });
    }

    @Test
    void loadedNodeStartsItsRampOnlyWhenAllGroupsHaveCaughtUp() {
        FaultScript.run(script -> {
            SimulatedNode home = restartFirstRegion(script);
            Machine leader = script.getNode(EU, 2).machine;
            script.cutLinks((from, to) -> from == leader && to == home.machine);

            runUnderLoad(script, home, 35_000);
            assertThat(script.countLedGroups(home)).isZero();
            script.healLinks();
            runUnderLoad(script, home, 3_000);
            assertThat(script.countLedGroups(home)).isEqualTo(1);
        });
    }

    @Test
    void stoppingNodePrefersWarmSuccessorButUsesAnyReadyOne() {
        FaultScript.run(script -> {
            SimulatedNode home = restartFirstRegion(script);
            runUnderLoad(script, home, 3_000);

            script.getNode(EU, 1).findShard(0).beginShutdown();
            runUnderLoad(script, home, 500);
            assertThat(script.countLedGroups(script.getNode(EU, 1))).isZero();
            assertThat(script.countLedGroups(home)).isEqualTo(1);

            script.getNode(EU, 2).findShard(0).beginShutdown();
            runUnderLoad(script, home, 500);
            assertThat(script.countLedGroups(home)).isEqualTo(3 * HOME_GROUP_COUNT);
        });
    }

    static SimulatedNode restartFirstRegion(FaultScript script) {
        SimulatedNode home = script.getNode(EU, 0);
        home.holdDown(false);
        script.runForMillis(2_000);
        home.release();
        script.waitUntil(home::isRunning);
        return home;
    }

    /** Sends 1,000 reads per second to {@code node}. */
    static void runUnderLoad(FaultScript script, SimulatedNode node, long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
            script.askNode(node, script.createGet("key"));
            script.runForMillis(1);
        }
    }
}

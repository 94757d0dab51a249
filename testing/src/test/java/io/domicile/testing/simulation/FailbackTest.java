package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.testing.KnownBugException;
import java.util.Collections;
import java.util.Comparator;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(
            value = "A leader hands a group only to a home that it reaches itself",
            withExceptions = KnownBugException.class)
    void nodeTakesItsGroupsFromLeaderBehindCutLink() {
        FaultScript.run(script -> {
            SimulatedNode home = script.getNode(EU, 0);
            home.holdDown(/* losesPower= */ false);
            script.runForMillis(3_000);
            SimulatedNode leader = Collections.max(
                    script.cluster.listNodes(EU).subList(1, 3), Comparator.comparingLong(script::countLedGroups));
            Set<Machine> ends = Set.of(home.machine, leader.machine);
            script.cutLinks((from, to) -> ends.contains(from) && ends.contains(to));

            home.release();
            script.runForMillis(30_000);

            script.write(EU, "key", "new");
            KnownBugException.checkPromise(
                    () -> assertThat(script.countLedGroups(home)).isEqualTo(HOME_GROUP_COUNT));
        });
    }

    @Test
    void loadedNodeTakesItsGroupsOneAtATime() {
        FaultScript.run(script -> {
            SimulatedNode home = restartFirstRegion(script);

            assertGradualFailback(script, home, home);
        });
    }

    @Test
    void readsAtTheLeaderCountAsLoad() {
        FaultScript.run(script -> {
            SimulatedNode home = restartFirstRegion(script);

            assertGradualFailback(script, home, script.getNode(EU, 1));
        });
    }

    @Test
    void rampStopsDuringAQueueAndSlowsDownAtHighUtilization() {
        FaultScript.run(script -> {
            SimulatedNode home = restartFirstRegion(script);
            home.findShard(0).setLoad(90, 50);
            runUnderLoad(script, home, 10_000);
            assertThat(script.countLedGroups(home)).isZero();

            home.findShard(0).setUtilization(30);
            runUnderLoad(script, home, 500);
            assertThat(script.countLedGroups(home)).isEqualTo(1);

            home.findShard(0).setUtilization(90);
            runUnderLoad(script, home, 1_500);
            assertThat(script.countLedGroups(home)).isEqualTo(1);
            runUnderLoad(script, home, 12_000);
            assertThat(script.countLedGroups(home)).isEqualTo(HOME_GROUP_COUNT);
        });
    }

    @Test
    void saturatedNodeReturnsItsGroupsAndTakesThemAgainOneByOne() {
        FaultScript.run(script -> {
            SimulatedNode home = restartFirstRegion(script);
            runUntilLeading(script, home, home, 4);

            home.findShard(0).setLoad(100, 50);
            runUnderLoad(script, home, 1_000);
            assertThat(script.countLedGroups(home)).isEqualTo(4);
            runUnderLoad(script, home, 2_500);
            assertThat(script.countLedGroups(home)).isZero();

            home.findShard(0).setUtilization(30);
            assertGradualFailback(script, home, home);
        });
    }

    @Test
    void nodeWaitsForItsWarmUpOnlyUnderHeavyLoad() {
        FaultScript.run(script -> {
            SimulatedNode home = restartFirstRegion(script);
            home.findShard(0).setWarmingUp(true);
            // The node is ready before it sees any load.
            script.runForMillis(700);
            runAtRate(script, home, 4_000, 10);
            assertThat(script.countLedGroups(home)).isZero();

            home.findShard(0).setWarmingUp(false);
            runAtRate(script, home, 400, 10);
            assertThat(script.countLedGroups(home)).isEqualTo(1);

            home.findShard(0).setWarmingUp(true);
            runAtRate(script, home, 2_000, 10);
            assertThat(script.countLedGroups(home)).isEqualTo(1);
            runUnderLoad(script, home, 10_000);
            assertThat(script.countLedGroups(home)).isEqualTo(HOME_GROUP_COUNT);
        });
    }

    @Test
    void busyNodeWaitsUpToTwoSecondsPerGroupForItsCache() {
        FaultScript.run(script -> {
            SimulatedNode home = restartFirstRegion(script);
            SimulatedNode survivor = script.getNode(EU, 1);
            home.findShard(0).setWarmingUp(true);
            runAtRate(script, survivor, 3_000, 6);
            home.findShard(0).setWarmingUp(false);

            runAtRate(script, survivor, 800, 6);
            assertThat(script.countLedGroups(home)).isEqualTo(1);
            runAtRate(script, survivor, 3_700, 6);
            assertThat(script.countLedGroups(home)).isBetween(3L, 5L);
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
            assertGradualFailback(script, home, home);
        });
    }

    @Test
    void stoppingNodePrefersWarmSuccessorButUsesAnyReadyOne() {
        FaultScript.run(script -> {
            SimulatedNode home = restartFirstRegion(script);
            runUntilLeading(script, home, home, 1);
            home.findShard(0).setUtilization(90);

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
        runAtRate(script, node, durationMillis, 1);
    }

    /** Loads {@code loadedNode} until {@code home} leads exactly {@code groupCount} groups, and returns the duration. */
    static long runUntilLeading(FaultScript script, SimulatedNode home, SimulatedNode loadedNode, int groupCount) {
        long startMillis = script.getNowMillis();
        while (script.countLedGroups(home) < groupCount && script.getNowMillis() - startMillis < 6_000) {
            runUnderLoad(script, loadedNode, 20);
        }
        assertThat(script.countLedGroups(home)).isEqualTo(groupCount);
        return script.getNowMillis() - startMillis;
    }

    private static void assertGradualFailback(FaultScript script, SimulatedNode home, SimulatedNode loadedNode) {
        runUntilLeading(script, home, loadedNode, 1);
        for (int groupCount = 2; groupCount <= HOME_GROUP_COUNT; groupCount++) {
            assertThat(runUntilLeading(script, home, loadedNode, groupCount)).isBetween(700L, 1_500L);
        }
    }

    private static void runAtRate(FaultScript script, SimulatedNode node, long durationMillis, int readsPerMilli) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
            for (int count = 0; count < readsPerMilli; count++) {
                script.askNode(node, script.createGet("key"));
            }
            script.runForMillis(1);
        }
    }
}

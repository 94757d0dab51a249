package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.wire.GroupStatus;
import io.domicile.server.admin.NodeHealth;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is much slower than its peers leads no group, and still votes. */
class SlowNodeTest {
    /** An edit of a class in {@code core.lease}, and the test that must fail with it. */
    enum Bug {
        LONG_SYNCS_IGNORED(
                "nodeWithSlowSyncsLeadsNothingAndStillVotes",
                "SlownessMeter",
                "longSyncMillis.getPercentOfWindow() > MAX_LONG_SYNC_PERCENT",
                "false"),
        LATE_TICKS_IGNORED(
                "survivorWithLateTicksLeadsNothing",
                "SlownessMeter",
                "Math.max(MAX_LATE_PERCENT, PEER_FACTOR * peerLatePercent)",
                "100"),
        PEERS_NOT_COMPARED("generalOverloadMovesNoGroup", "SlownessMeter", "PEER_FACTOR * peerLatePercent", "0"),
        ONE_PAUSE_COUNTED_IN_FULL(
                "oneLongPauseIsNoSlowness",
                "SlownessMeter",
                "MAX_COUNTED_MILLIS = 1_000",
                "MAX_COUNTED_MILLIS = 10_000"),
        BUSY_PEER_RECEIVES_GROUPS(
                "busyPeersReceiveNoGroup",
                "LeaderPolicy",
                "MAX_SLOWNESS_TARGET_PERCENT = 60",
                "MAX_SLOWNESS_TARGET_PERCENT = 100");

        final String testName;
        final transient PlantedBug.Edit edit;

        Bug(String testName, String className, String originalText, String replacementText) {
            this.testName = testName;
            edit = new PlantedBug.Edit("core.lease." + className, originalText, replacementText);
        }
    }

    @ParameterizedTest
    @EnumSource
    void findsPlantedBug(Bug bug, @TempDir Path workDirectory) throws IOException, ClassNotFoundException {
        // A crash of a node would have a cause.
        assertThatThrownBy(MutatedProduct.loadTestMethod(getClass(), bug.testName, workDirectory, bug.edit))
                .isInstanceOf(AssertionError.class)
                .hasNoCause();
    }

    @ParameterizedTest
    @CsvSource({"150, 250", "1000, 3000"})
    void periodicallyPausedNodeLeadsNothingUntilItIsFastAgain(int pauseMillis, int periodMillis) {
        runScript(script -> {
            SimulatedNode node = script.getNode(EU, 0);

            pauseRepeatedly(script, List.of(node), pauseMillis, periodMillis, 12_000);
            assertThat(countLeaderships(script, node)).isZero();
            assertThat(listSlowNodes(script)).containsExactly(node.machine.name);
            long electionCount = script.sumCounters(EU, "elections_won");
            pauseRepeatedly(script, List.of(node), pauseMillis, periodMillis, 45_000);
            assertThat(countLeaderships(script, node)).isZero();
            assertThat(script.sumCounters(EU, "elections_won")).isEqualTo(electionCount);

            long firstDelayMillis = measureFailbackMillis(script);
            assertThat(firstDelayMillis).isBetween(30_000L, 42_000L);
            assertThat(script.getHealth().listProblems()).isEmpty();
            pauseRepeatedly(script, List.of(node), pauseMillis, periodMillis, 12_000);
            assertThat(measureFailbackMillis(script)).isBetween(60_000L, 72_000L);
        });
    }

    @Test
    void nodeWithSlowSyncsLeadsNothingAndStillVotes() {
        runScript(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            node.getDevice().disk.delayQueues("log-commit", Duration.ofMillis(80));

            writeForMillis(script, 12_000);
            assertThat(countLeaderships(script, node)).isZero();
            assertThat(script.getHealth().survivesRegionLoss()).isTrue();

            // Every commit now waits for the slow log, so no handover would help.
            long handoverCount = script.getCounter(node, "handovers_for_load");
            long followedCount = countLeaderships(script, script.getNode(EU, 2));
            script.getNode(EU, 1).holdDown(true);
            writeForMillis(script, 10_000);
            assertThat(script.getCounter(node, "handovers_for_load")).isEqualTo(handoverCount);
            assertThat(countLeaderships(script, script.getNode(EU, 2))).isGreaterThanOrEqualTo(followedCount);
        });
    }

    @Test
    void twoSlowReplicasLeaveAllGroupsToTheThird() {
        runScript(script -> {
            pauseRepeatedly(script, List.of(script.getNode(EU, 0), script.getNode(EU, 1)), 150, 250, 15_000);

            assertThat(script.listGroups(script.getNode(EU, 2))).allMatch(GroupStatus::getLeading);
        });
    }

    @Test
    void survivorWithLateTicksLeadsNothing() {
        runScript(script -> {
            script.getNode(EU, 1).holdDown(true);

            pauseRepeatedly(script, List.of(script.getNode(EU, 0)), 150, 250, 15_000);

            assertThat(script.listGroups(script.getNode(EU, 2))).allMatch(GroupStatus::getLeading);
        });
    }

    @Test
    void generalOverloadMovesNoGroup() {
        runScript(script -> {
            pauseRepeatedly(script, script.cluster.listNodes(EU), 100, 150, 20_000);

            assertThat(script.sumCounters(EU, "slow_periods")).isZero();
            assertThat(script.sumCounters(EU, "handovers_for_load")).isZero();
        });
    }

    @Test
    void busyPeersReceiveNoGroup() {
        runScript(script -> {
            script.cluster.listNodes(EU).forEach(node -> node.findShard(0).setUtilization(65));

            pauseRepeatedly(script, List.of(script.getNode(EU, 0)), 150, 250, 15_000);

            assertThat(script.sumCounters(EU, "handovers_for_load")).isZero();
            assertThat(listSlowNodes(script)).hasSize(1);
        });
    }

    @Test
    void oneLongPauseIsNoSlowness() {
        runScript(script -> {
            pauseRepeatedly(script, List.of(script.getNode(EU, 0)), 6_000, 15_000, 15_000);

            assertThat(script.sumCounters(EU, "slow_periods")).isZero();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void fasterSurvivorLeadsAfterRegionLossDuringHandover(int lostRegion) {
        runScript(script -> {
            List<SimulatedNode> slowNodes = List.of(script.getNode(EU, 0));
            script.waitUntil(() -> {
                pauseRepeatedly(script, slowNodes, 150, 153, 153);
                return script.sumCounters(EU, "handovers_for_load") > 0;
            });

            script.getNode(EU, lostRegion).holdDown(true);
            pauseRepeatedly(script, slowNodes, 150, 250, 15_000);

            assertThat(script.listGroups(script.getNode(EU, 3 - lostRegion))).allMatch(GroupStatus::getLeading);
            script.write(EU, "key", "new");
        });
    }

    /** A new process is exempt, so the steps start after that time. */
    private static void runScript(Consumer<FaultScript> steps) {
        FaultScript.run(script -> {
            script.runForMillis(15_000);
            steps.accept(script);
        });
    }

    private static void pauseRepeatedly(
            FaultScript script, List<SimulatedNode> nodes, int pauseMillis, int periodMillis, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += periodMillis) {
            script.startCall(
                    script.cluster.listClients(EU).getFirst(), script.createPut("key", "at " + script.getNowMillis()));
            nodes.forEach(node -> node.machine.pause());
            script.runForMillis(pauseMillis);
            nodes.forEach(node -> node.machine.resume());
            script.runForMillis(periodMillis - pauseMillis);
        }
    }

    private static void writeForMillis(FaultScript script, long durationMillis) {
        long endMillis = script.getNowMillis() + durationMillis;
        while (script.getNowMillis() < endMillis) {
            script.write(EU, "key", "at " + script.getNowMillis());
        }
    }

    private static long measureFailbackMillis(FaultScript script) {
        long startMillis = script.getNowMillis();
        script.waitUntilSettled();
        return script.getNowMillis() - startMillis;
    }

    private static long countLeaderships(FaultScript script, SimulatedNode node) {
        return script.listGroups(node).stream().filter(GroupStatus::getLeading).count();
    }

    private static List<String> listSlowNodes(FaultScript script) {
        return script.getHealth().nodes().stream()
                .filter(NodeHealth::isSlow)
                .map(NodeHealth::name)
                .toList();
    }
}

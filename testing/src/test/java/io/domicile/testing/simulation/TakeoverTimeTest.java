package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A silent leader is replaced quickly, and one that only pauses is not. */
class TakeoverTimeTest {
    private static final int HEARTBEAT_INTERVAL_MILLIS = 50;
    private static final int PHASE_STEP_MILLIS = 7;

    @Test
    void survivorsLeadEveryGroupWithin450Millis() {
        FaultScript.run(script -> {
            SimulatedNode home = script.getNode(EU, 0);
            long groupCount = script.listGroups(home).size();
            for (int phase = 0; phase < HEARTBEAT_INTERVAL_MILLIS; phase += PHASE_STEP_MILLIS) {
                script.runForMillis(2_000 + phase);
                home.machine.pause();
                script.runForMillis(450);

                assertThat(script.countLedGroups(script.getNode(EU, 1)) + script.countLedGroups(script.getNode(EU, 2)))
                        .isEqualTo(groupCount);

                home.machine.resume();
                script.runForMillis(1_000);
                script.waitUntilSettled();
            }
        });
    }

    @Test
    void consecutivePausesOf300MillisCauseNoElection() {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            long electionCount = countElections(script);
            for (int phase = 0; phase < HEARTBEAT_INTERVAL_MILLIS; phase += PHASE_STEP_MILLIS) {
                script.runForMillis(1_000 + phase);
                nodes.forEach(node -> pauseNode(script, node, 300));
            }
            script.runForMillis(1_000);

            assertThat(countElections(script)).isEqualTo(electionCount);
        });
    }

    @Test
    void consecutivePausesOf150MillisCauseNoElectionWhileARegionIsDown() {
        FaultScript.run(script -> {
            script.getNode(EU, 0).holdDown(true);
            script.runForMillis(2_000);
            long electionCount = countElections(script);
            for (int phase = 0; phase < HEARTBEAT_INTERVAL_MILLIS; phase += PHASE_STEP_MILLIS) {
                script.runForMillis(1_000 + phase);
                pauseNode(script, script.getNode(EU, 1), 150);
                pauseNode(script, script.getNode(EU, 2), 150);
            }
            script.runForMillis(1_000);

            assertThat(countElections(script)).isEqualTo(electionCount);
        });
    }

    @Test
    void onlyANodeWithoutBothPeersReportsIsolation() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            pauseNode(script, node, 2_000);
            for (int elapsedMillis = 0; elapsedMillis < 500; elapsedMillis += 10) {
                script.runForMillis(10);
                assertThat(node.findShard(0).isIsolated()).isFalse();
            }

            script.cutLinks((from, to) -> from == node.machine || to == node.machine);
            script.runForMillis(650);
            assertThat(script.cluster.listNodes(EU))
                    .filteredOn(each -> each.findShard(0).isIsolated())
                    .containsExactly(node);

            script.healLinks();
            script.runForMillis(500);
            assertThat(node.findShard(0).isIsolated()).isFalse();
        });
    }

    @Test
    void nodeWithAnotherSupportTimeGetsNoLease() {
        FaultScript.run(script -> {
            SimulatedNode home = script.getNode(EU, 0);
            ShardSettings settings = home.shardSettings;
            home.shardSettings = new ShardSettings(
                    4 * settings.supportMillis(),
                    settings.checkpointBytes(),
                    settings.retainedLogBytes(),
                    settings.chunkBytes(),
                    settings.maxPendingRequests(),
                    settings.maxTransfers(),
                    settings.idempotencyRetentionMillis(),
                    settings.homeFollowMillis(),
                    ShardSettings.DEFAULT.scrubIntervalMillis(),
                    ShardSettings.DEFAULT.busyRequestRate(),
                    settings.maxBacklogBytes());
            home.holdDown(false);
            home.release();
            script.runForMillis(10_000);
            script.cutLinks((from, to) -> from == home.machine || to == home.machine);
            script.write(EU, "key", "new");

            assertThat(script.await(script.askNode(home, script.createGet("key")))
                            .hasTransaction())
                    .isFalse();
        });
    }

    private static void pauseNode(FaultScript script, SimulatedNode node, long durationMillis) {
        node.machine.pause();
        script.runForMillis(durationMillis);
        node.machine.resume();
    }

    private static long countElections(FaultScript script) {
        return script.cluster.listNodes(EU).stream()
                .filter(SimulatedNode::isRunning)
                .mapToLong(node -> script.getCounter(node, "elections_won"))
                .sum();
    }
}

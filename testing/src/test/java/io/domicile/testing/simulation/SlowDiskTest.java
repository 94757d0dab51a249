package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The log's syncs are slow. From 2 s on, a disk counts as stalled. */
class SlowDiskTest {
    @ParameterizedTest
    @CsvSource({"1100, 1100", "1200, 0"})
    void survivorsWithSlowSyncsElectLeaders(int firstSyncMillis, int secondSyncMillis) {
        FaultScript.run(script -> {
            delaySyncs(script.getNode(EU, 1), firstSyncMillis);
            delaySyncs(script.getNode(EU, 2), secondSyncMillis);
            script.getNode(EU, 0).holdDown(true);
            script.runForMillis(10_000);

            for (int count = 0; count < 20; count++) {
                script.write(EU, "key", "value " + count);
            }
            assertThat(script.countLedGroups(script.getNode(EU, 1)) + script.countLedGroups(script.getNode(EU, 2)))
                    .isEqualTo(script.listGroups(script.getNode(EU, 1)).size());
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1_100, 1_500, 1_990})
    void leaderWithSlowSyncsKeepsItsGroupsUnderLoad(int syncMillis) {
        FaultScript.run(script -> {
            script.getNode(EU, 2).holdDown(true);
            script.runForMillis(3_000);
            delaySyncs(script.getNode(EU, 0), syncMillis);
            delaySyncs(script.getNode(EU, 1), syncMillis);

            for (int count = 0; count < 200; count++) {
                script.startCall(script.cluster.listClients(EU).getFirst(), script.createPut("key/" + count, "value"));
                script.runForMillis(100);
            }

            assertThat(script.getCounter(script.getNode(EU, 0), "commit_timeouts"))
                    .isZero();
        });
    }

    @Test
    @ExpectedToFail(value = "A stalled leader steps down without a successor", withExceptions = KnownBugException.class)
    void survivorsServeReadsWhileSyncsExceedTheStallTime() {
        FaultScript.run(script -> {
            script.getNode(EU, 2).holdDown(true);
            script.runForMillis(3_000);
            delaySyncs(script.getNode(EU, 0), 2_500);
            delaySyncs(script.getNode(EU, 1), 2_500);

            for (int count = 0; count < 10; count++) {
                script.startCall(script.cluster.listClients(EU).getFirst(), script.createPut("key/" + count, "value"));
                script.runForMillis(3_000);
                KnownBugException.throwIf(
                        script.call(EU, script.createGet("key")).hasFailure(), "read " + count + " failed");
            }
        });
    }

    @Test
    void busyGroupWithSlowSyncsReturnsToItsHome() {
        FaultScript.run(script -> {
            SimulatedNode home = script.getNode(EU, 0);
            long groupCount = script.countLedGroups(home);
            home.holdDown(true);
            script.runForMillis(2_000);
            delaySyncs(script.getNode(EU, 1), 1_100);
            delaySyncs(script.getNode(EU, 2), 1_100);
            home.release();

            for (int count = 0; count < 300; count++) {
                script.startCall(script.cluster.listClients(EU).getFirst(), script.createPut("key/" + count, "value"));
                script.runForMillis(100);
            }
            assertThat(script.countLedGroups(home)).isEqualTo(groupCount);
        });
    }

    private static void delaySyncs(SimulatedNode node, int delayMillis) {
        node.getDevice().disk.delayQueues("log-commit", Duration.ofMillis(delayMillis));
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @CsvSource({"2500, 2500", "2500, 0", "0, 2500"})
    void survivorsServeReadsWhileSyncsExceedTheStallTime(int leaderSyncMillis, int followerSyncMillis) {
        FaultScript.run(script -> {
            script.getNode(EU, 2).holdDown(true);
            script.runForMillis(3_000);
            delaySyncs(script.getNode(EU, 0), leaderSyncMillis);
            delaySyncs(script.getNode(EU, 1), followerSyncMillis);

            for (int count = 0; count < 10; count++) {
                script.startCall(script.cluster.listClients(EU).getFirst(), script.createPut("key/" + count, "value"));
                script.runForMillis(3_000);
                assertThat(script.call(EU, script.createGet("key")).hasFailure())
                        .as("failure of read %d", count)
                        .isFalse();
            }
        });
    }

    /** The home is pinned, because reads would wait for the commit of an automatic re-home. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void survivorsServeReadsWhileOneOfTheirDisksHangs(int hungRegion) {
        FaultScript.run(script -> {
            Request.Builder pinning = script.createRehome(0).toBuilder();
            pinning.getRehomeBuilder().setPinned(true);
            script.call(EU, pinning.build());
            script.getNode(EU, 2).holdDown(true);
            script.runForMillis(3_000);
            delaySyncs(script.getNode(EU, hungRegion), 20_000);

            for (int count = 0; count < 20; count++) {
                script.startCall(script.cluster.listClients(EU).getFirst(), script.createPut("key/" + count, "value"));
                script.runForMillis(3_000);
                assertThat(script.read(EU, "key")).isEqualTo("old");
            }
            assertThat(script.sumCounters(EU, "commit_timeouts")).isZero();
        });
    }

    /** Each accepted write would stay in memory until the hung log syncs, even if the two followers commit it. */
    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "0, true"})
    void leaderRefusesNewWritesWhileARequiredLogHangs(int hungRegion, boolean isFollowerLinkCut) {
        FaultScript.run(script -> {
            SimulatedNode leader = script.getNode(EU, 0);
            SimulatedNode third = script.getNode(EU, 2);
            Request.Builder pinning = script.createRehome(0).toBuilder();
            pinning.getRehomeBuilder().setPinned(true);
            script.call(EU, pinning.build());
            if (isFollowerLinkCut) {
                script.cutLinks((from, to) ->
                        Set.of(from, to).equals(Set.of(script.getNode(EU, 1).machine, third.machine)));
            } else {
                third.holdDown(true);
            }
            script.runForMillis(3_000);
            delaySyncs(script.getNode(EU, hungRegion), 90_000);
            script.startCall(script.cluster.listClients(EU).getFirst(), script.createPut("other", "value"));
            script.runForMillis(5_000);

            Response refusal = script.call(EU, script.createPut("key", "refused"));
            assertThat(refusal.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_UNAVAILABLE);
            assertThat(script.countLedGroups(leader)).isPositive();
            assertThat(script.read(EU, "key")).isEqualTo("old");

            delaySyncs(script.getNode(EU, hungRegion), 0);
            script.runForMillis(90_000);
            assertThat(script.read(EU, "key")).isEqualTo("old");
            script.write(EU, "key", "new");
        });
    }

    @Test
    void stalledLeaderStartsNoAutomaticRehome() {
        FaultScript.run(script -> {
            script.getNode(EU, 2).holdDown(true);
            script.runForMillis(3_000);
            delaySyncs(script.getNode(EU, 0), 120_000);
            script.startCall(script.cluster.listClients(EU).getFirst(), script.createPut("other", "value"));
            script.runForMillis(5_000);

            for (int count = 0; count < 30; count++) {
                script.runForMillis(3_000);
                assertThat(script.call(EU, script.createGet("key")).hasFailure())
                        .as("failure of read %d", count)
                        .isFalse();
            }
        });
    }

    @Test
    void stalledLeaderStepsDownWhenItsFollowerReachesTheThirdRegion() {
        FaultScript.run(script -> {
            SimulatedNode leader = script.getNode(EU, 0);
            SimulatedNode third = script.getNode(EU, 2);
            third.holdDown(true);
            script.runForMillis(3_000);
            delaySyncs(leader, 60_000);
            script.startCall(script.cluster.listClients(EU).getFirst(), script.createPut("other", "value"));
            script.runForMillis(5_000);
            assertThat(script.countLedGroups(leader)).isPositive();
            assertThat(script.getCounter(leader, "disk_stalls")).isPositive();

            script.cutLinks((from, to) -> Set.of(from, to).equals(Set.of(leader.machine, third.machine)));
            third.release();
            script.runForMillis(10_000);

            assertThat(script.countLedGroups(leader)).isZero();
            script.write(EU, "key", "new");
        });
    }

    @Test
    void survivorsElectLeadersWhileSyncsExceedTheStallTime() {
        FaultScript.run(script -> {
            delaySyncs(script.getNode(EU, 1), 2_500);
            delaySyncs(script.getNode(EU, 2), 2_500);
            script.getNode(EU, 0).holdDown(true);
            script.runForMillis(30_000);

            assertThat(script.read(EU, "key")).isEqualTo("old");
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
            // Its slow peers would otherwise hand all their groups over, even if the failback did not work.
            home.findShard(0).setUtilization(65);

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

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checkpoints are slow while the log syncs in time, so the unsaved changes exceed their limit. */
class StoreBacklogTest {
    private static final long CHECKPOINT_BYTES = 40_000;
    private static final ShardSettings SETTINGS =
            FaultScript.createSettings(ShardSettings.DEFAULT.chunkBytes(), CHECKPOINT_BYTES);

    @Test
    void otherRegionsServeWritesOfBackloggedHome() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode home = script.getNode(EU, 0);
            script.call(EU, script.createRehome(0));
            delayCheckpoints(home, Duration.ofSeconds(60));
            writeUntilBacklogged(script, home);
            script.runForMillis(5_000);

            script.write(EU, "key", "new");
            delayCheckpoints(home, Duration.ZERO);
            script.runForMillis(60_000);
        });
    }

    @Test
    void groupsReturnOnlyAfterTheBacklogHasEnded() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode home = script.getNode(EU, 0);
            long groupCount = script.countLedGroups(home);
            long handoverCount = script.sumCounters(EU, "handovers_won");
            delayCheckpoints(home, Duration.ofSeconds(60));
            writeUntilBacklogged(script, home);

            script.runForMillis(50_000);
            assertThat(script.countLedGroups(home)).isZero();
            delayCheckpoints(home, Duration.ZERO);
            script.waitUntilSettled();

            assertThat(script.sumCounters(EU, "handovers_won")).isEqualTo(handoverCount + 2 * groupCount);
        });
    }

    /** At least two replicas are too slow for the writes, so no other leader could commit more of them. */
    @ParameterizedTest
    @CsvSource({"300, 300, 300", "3000, 2000, 1000", "20000, 20000, 20000", "3000, 3000, 0"})
    void overloadCausesNoHandoverForLoad(int firstMillis, int secondMillis, int thirdMillis) {
        FaultScript.run(SETTINGS, script -> {
            delayCheckpoints(script.getNode(EU, 0), Duration.ofMillis(firstMillis));
            delayCheckpoints(script.getNode(EU, 1), Duration.ofMillis(secondMillis));
            delayCheckpoints(script.getNode(EU, 2), Duration.ofMillis(thirdMillis));

            boolean wasBacklogged = false;
            for (int index = 0; index < 1_000; index++) {
                script.startCall(
                        script.cluster.listClients(EU).getFirst(), script.createPut("key/" + index, "v".repeat(5_000)));
                script.runForMillis(50);
                wasBacklogged |= script.getNode(EU, 0).findShard(0).store.getDirtyBytes() > 3 * CHECKPOINT_BYTES;
            }

            assertThat(wasBacklogged).isTrue();
            assertThat(script.sumCounters(EU, "handovers_for_load")).isZero();
            script.cluster.listNodes(EU).forEach(node -> delayCheckpoints(node, Duration.ZERO));
            script.runForMillis(60_000);
        });
    }

    @Test
    void backloggedLeaderKeepsItsGroupsWhileARegionIsDown() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode home = script.getNode(EU, 0);
            script.getNode(EU, 2).holdDown(true);
            script.runForMillis(3_000);
            long groupCount = script.countLedGroups(home);
            delayCheckpoints(home, Duration.ofSeconds(60));
            writeUntilBacklogged(script, home);
            script.runForMillis(10_000);

            assertThat(script.countLedGroups(home)).isEqualTo(groupCount);
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void leaderKeepsItsGroupsWhileItsOnlyFollowerIsBacklogged() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode follower = script.getNode(EU, 1);
            script.getNode(EU, 2).holdDown(true);
            script.runForMillis(3_000);
            delayCheckpoints(follower, Duration.ofSeconds(60));
            for (int index = 0; index < 100; index++) {
                script.startCall(
                        script.cluster.listClients(EU).getFirst(), script.createPut("key/" + index, "v".repeat(5_000)));
                script.runForMillis(100);
            }

            assertThat(follower.findShard(0).store.getDirtyBytes()).isGreaterThan(3 * CHECKPOINT_BYTES);
            assertThat(script.sumCounters(EU, "commit_timeouts")).isZero();
            assertThat(script.read(EU, "key")).isEqualTo("old");

            delayCheckpoints(follower, Duration.ZERO);
            script.runForMillis(60_000);
            script.write(EU, "key", "new");
        });
    }

    @Test
    void backloggedLeaderReplaysCommittedResultAndRefusesNewWrite() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode home = script.getNode(EU, 0);
            Request write = script.createPut("key", "committed").toBuilder()
                    .setIdempotencyKey(ByteString.copyFromUtf8("committed"))
                    .build();
            long version = script.call(EU, write).getTransaction().getVersion();
            script.getNode(EU, 2).holdDown(true);
            script.runForMillis(3_000);
            delayCheckpoints(home, Duration.ofSeconds(60));
            writeUntilBacklogged(script, home);
            script.runForMillis(5_000);

            assertThat(script.call(EU, write).getTransaction().getVersion())
                    .isPositive()
                    .isEqualTo(version);
            assertThat(script.call(EU, script.createPut("key", "refused"))
                            .getFailure()
                            .getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_OVERLOADED);
        });
    }

    private static void writeUntilBacklogged(FaultScript script, SimulatedNode node) {
        for (int index = 0; node.findShard(0).store.getDirtyBytes() <= 3 * CHECKPOINT_BYTES; index++) {
            assertThat(index).isLessThan(100);
            script.write(EU, "key/" + index, "v".repeat(5_000));
        }
    }

    static void delayCheckpoints(SimulatedNode node, Duration delay) {
        node.getDevice().disk.delayQueues("store", delay);
    }
}

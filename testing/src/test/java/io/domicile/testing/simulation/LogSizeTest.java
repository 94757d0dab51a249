package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.StoreBacklogTest.delayCheckpoints;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.GroupStatus;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A start holds the untruncated log in memory, so a slow store must not let it grow. */
class LogSizeTest {
    private static final long CHECKPOINT_BYTES = 128_000;
    private static final ShardSettings SETTINGS = FaultScript.createSettings(8_000)
            .withBufferBytes(CHECKPOINT_BYTES, 5_000, ShardSettings.DEFAULT.maxBacklogBytes());

    /** Overwrites of a large value add no unsaved changes. */
    @Test
    void followerWithHungStoreStopsAppendingOverwrites() {
        long checkpointBytes = 400_000;
        FaultScript.run(FaultScript.createSettings(ShardSettings.DEFAULT.chunkBytes(), checkpointBytes), script -> {
            SimulatedNode follower = script.getNode(EU, 2);
            delayCheckpoints(follower, Duration.ofSeconds(30));

            IntStream.range(0, 80).forEach(index -> script.write(EU, "key", index + "v".repeat(40_000)));
            script.runForMillis(10_000);

            assertThat(follower.findShard(0).log.getSizeBytes()).isLessThan(4 * checkpointBytes);
            assertThat(script.countLedGroups(follower)).isZero();
            delayCheckpoints(follower, Duration.ZERO);
            script.waitUntilSettled();
        });
    }

    @Test
    void statusReportsHungStoreUnderLightLoad() {
        FaultScript.run(FaultScript.createSettings(ShardSettings.DEFAULT.chunkBytes(), CHECKPOINT_BYTES), script -> {
            assertThat(script.getHealth().listProblems()).isEmpty();
            delayCheckpoints(script.getNode(EU, 2), Duration.ofMinutes(10));

            IntStream.range(0, 20).forEach(index -> script.write(EU, "key" + index, "v".repeat(7_000)));
            script.runForMillis(120_000);

            assertThat(script.getHealth().listProblems()).contains(script.getNode(EU, 2).machine.name + " slow");
        });
    }

    /** The balancer runs on the leader of the catalog's first group, and stores each map on that node's data volume. */
    @Test
    void nodeWithHungStoreHandsTheBalancerOver() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            delayCheckpoints(node, Duration.ofMinutes(10));

            script.write(EU, "key", "new");
            script.runForMillis(120_000);

            assertThat(script.countLedGroups(node)).isZero();
        });
    }

    @Test
    void followerWithSlowStoreTruncatesItsLogDuringACatchUp() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode follower = missWrites(script);
            follower.release();
            script.waitUntil(follower::isRunning);
            delayCheckpoints(follower, Duration.ofMillis(20));

            script.waitUntil(() -> {
                assertThat(follower.findShard(0).log.getSizeBytes()).isLessThan(8 * CHECKPOINT_BYTES);
                return script.listGroups(follower).stream().allMatch(GroupStatus::getCaughtUp);
            });

            assertThat(script.getCounter(follower, "merges_started")).isZero();
        });
    }

    @Test
    void backlogIsDroppedWhenOnlyTheVolumeOfTheLogIsShortOfSpace() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode leader = script.getNode(EU, 0);
            missWrites(script);
            assertThat(script.getCounter(leader, "log_backlogs_dropped")).isZero();

            ((ObservedLog) leader.findShard(0).log).limitUsableBytes(10 * CHECKPOINT_BYTES);
            script.runForMillis(2_000);

            assertThat(script.getCounter(leader, "log_backlogs_dropped")).isPositive();
        });
    }

    /** Returns a follower that is down. Its backlog of 1.75 MB is smaller than the store, so the leader retains it. */
    private static SimulatedNode missWrites(FaultScript script) {
        IntStream.range(0, 15).forEach(index -> script.write(EU, "old/" + index, "v".repeat(40_000)));
        SimulatedNode follower = script.getNode(EU, 2);
        script.runForMillis(1_000);
        follower.holdDown(/* losesPower= */ false);
        IntStream.range(0, 250).forEach(index -> script.write(EU, "new/" + index, "v".repeat(7_000)));
        return follower;
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start keeps one copy of a long log in memory. A second one can exceed the heap that sufficed before the stop. */
class LongLogRestartTest {
    private static final int RETAINED_LOG_BYTES = 20_000;
    private static final int WRITE_COUNT = 100;
    private static final String VALUE = "v".repeat(4_000);
    private static final ShardSettings SETTINGS = createSettings(1 << 20);

    @Test
    void firstCheckpointDoesNotCopyReplayedEntries() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode node = restartWithLongLog(script);
            SimulatedShard shard = node.findShard(0);
            long replayedPosition = shard.log.getLastPosition();
            script.waitUntil(() -> script.getCounter(node, "checkpoints") > 0);
            assertThat(shard.log.getLastPosition() - replayedPosition).isLessThan(WRITE_COUNT);
            script.runForMillis(1_000);
            assertThat(shard.log.getSizeBytes()).isLessThan(RETAINED_LOG_BYTES);
        });
    }

    @Test
    void replayedEntriesAreReleasedWhileTheyAreApplied() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode node = restartWithLongLog(script);
            script.waitUntilSettled();
            assertThat(script.getCounter(node, "log_compactions_during_apply"))
                    .isGreaterThan(WRITE_COUNT * VALUE.length() / (2L * RETAINED_LOG_BYTES));
            assertThat(script.read(EU, "key-0")).isEqualTo(VALUE);
        });
    }

    @Test
    void logOfManyCheckpointSizesIsSavedWhileItIsApplied() {
        int checkpointBytes = 40_000;
        FaultScript.run(SETTINGS, script -> {
            // Another group's log has the creation. Unless that is saved, all writes are held and then applied at once.
            script.write(EU, "filler", "v".repeat((int) SETTINGS.checkpointBytes()));
            script.runForMillis(2_000);
            writeLongLog(script);
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            for (SimulatedNode node : nodes) {
                node.holdDown(false);
                node.shardSettings = createSettings(checkpointBytes, VALUE.length());
                node.release();
            }
            script.waitUntil(() -> nodes.stream().allMatch(SimulatedNode::isRunning));
            for (int elapsedMillis = 0; elapsedMillis < 10_000; elapsedMillis++) {
                script.runForMillis(1);
                nodes.forEach(node ->
                        assertThat(node.findShard(0).store.getDirtyBytes()).isLessThan(3L * checkpointBytes));
            }
            assertThat(script.read(EU, "key-" + (WRITE_COUNT - 1))).isEqualTo(VALUE);
        });
    }

    @ParameterizedTest
    @ValueSource(doubles = {1.8, 3})
    void logDoesNotGrowWithoutQuorum(double freeSpaceFactor) {
        FaultScript.run(SETTINGS, script -> {
            long logBytes = (long) WRITE_COUNT * VALUE.length();
            writeLongLog(script);
            SimulatedNode node = script.getNode(EU, 0);
            SimulatedDisk disk = node.getDevice().disk;
            script.cluster.listNodes(EU).forEach(each -> each.holdDown(false));
            long usedBytes = disk.getUsedBytes();
            disk.setCapacityBytes(usedBytes + (long) (freeSpaceFactor * logBytes));
            node.shardSettings = createSettings(logBytes);

            node.release();
            script.runForMillis(40_000);

            assertThat(disk.getUsedBytes() - usedBytes).isLessThan(logBytes / 4);
            script.getNode(EU, 1).release();
            script.runForMillis(10_000);
            script.write(EU, "key", "new");
        });
    }

    private static ShardSettings createSettings(long checkpointBytes, int chunkBytes) {
        ShardSettings defaults = ShardSettings.DEFAULT;
        return new ShardSettings(
                defaults.supportMillis(),
                checkpointBytes,
                RETAINED_LOG_BYTES,
                chunkBytes,
                defaults.maxPendingRequests(),
                defaults.maxTransfers(),
                defaults.idempotencyRetentionMillis(),
                defaults.homeFollowMillis(),
                defaults.scrubIntervalMillis(),
                defaults.busyRequestRate(),
                defaults.maxBacklogBytes());
    }

    private static void writeLongLog(FaultScript script) {
        for (int index = 0; index < WRITE_COUNT; index++) {
            script.write(EU, "key-" + index, VALUE);
        }
    }

    private static SimulatedNode restartWithLongLog(FaultScript script) {
        writeLongLog(script);
        SimulatedNode node = script.getNode(EU, 0);
        node.holdDown(false);
        // The log exceeds this size, so a checkpoint is due from the start.
        node.shardSettings = createSettings((long) WRITE_COUNT * VALUE.length());
        script.runForMillis(2_000);
        script.cutLinks((from, to) -> from == node.machine || to == node.machine);
        node.release();
        script.waitUntil(node::isRunning);
        script.cluster.environment.events.scheduleMillis(500, script::healLinks);
        assertThat(node.findShard(0).log.getSizeBytes()).isGreaterThan((long) WRITE_COUNT * VALUE.length());
        return node;
    }

    private static ShardSettings createSettings(long checkpointBytes) {
        return createSettings(checkpointBytes, ShardSettings.DEFAULT.chunkBytes());
    }
}

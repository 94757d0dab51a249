package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import org.junit.jupiter.api.Test;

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

    private static SimulatedNode restartWithLongLog(FaultScript script) {
        for (int index = 0; index < WRITE_COUNT; index++) {
            script.write(EU, "key-" + index, VALUE);
        }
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
        return new ShardSettings(
                ShardSettings.DEFAULT.supportMillis(),
                checkpointBytes,
                RETAINED_LOG_BYTES,
                ShardSettings.DEFAULT.chunkBytes(),
                ShardSettings.DEFAULT.maxPendingRequests(),
                ShardSettings.DEFAULT.maxTransfers(),
                ShardSettings.DEFAULT.idempotencyRetentionMillis(),
                ShardSettings.DEFAULT.homeFollowMillis(),
                ShardSettings.DEFAULT.scrubIntervalMillis(),
                ShardSettings.DEFAULT.busyRequestRate());
    }
}

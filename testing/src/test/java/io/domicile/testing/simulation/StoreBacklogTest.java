package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checkpoints are slow while the log syncs in time, so the unsaved changes exceed their limit. */
class StoreBacklogTest {
    private static final long CHECKPOINT_BYTES = 40_000;
    private static final ShardSettings SETTINGS =
            FaultScript.createSettings(ShardSettings.DEFAULT.chunkBytes(), CHECKPOINT_BYTES);

    @Test
    @ExpectedToFail(value = "A backlogged leader keeps its groups", withExceptions = KnownBugException.class)
    void otherRegionsServeWritesOfBackloggedHome() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode home = script.getNode(EU, 0);
            script.call(EU, script.createRehome(0));
            delayCheckpoints(home, Duration.ofSeconds(60));
            writeUntilBacklogged(script, home);
            script.runForMillis(5_000);

            KnownBugException.throwIf(
                    script.call(EU, script.createPut("key", "new")).hasFailure(),
                    "the write failed, although two regions are healthy");
            delayCheckpoints(home, Duration.ZERO);
            script.runForMillis(60_000);
        });
    }

    private static void writeUntilBacklogged(FaultScript script, SimulatedNode node) {
        for (int index = 0; node.findShard(0).store.getDirtyBytes() <= 3 * CHECKPOINT_BYTES; index++) {
            assertThat(index).isLessThan(100);
            script.write(EU, "key/" + index, "v".repeat(5_000));
        }
    }

    private static void delayCheckpoints(SimulatedNode node, Duration delay) {
        node.getDevice().disk.delayQueues("store", delay);
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.replica.Checkpointer;
import org.junit.jupiter.api.Test;

/** Only a checkpoint releases the space of deleted records, so an idle node needs one too. */
class IdleCheckpointTest {
    @Test
    void savesFewChangesOncePerInterval() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 1);
            script.write(EU, "key", "new");
            long initialCount = script.getCounter(node, "checkpoints");

            script.runForMillis(Checkpointer.MAX_INTERVAL_MILLIS / 2);
            assertThat(script.getCounter(node, "checkpoints")).isEqualTo(initialCount);

            script.runForMillis(Checkpointer.MAX_INTERVAL_MILLIS);
            assertThat(script.getCounter(node, "checkpoints")).isEqualTo(initialCount + 1);
        });
    }
}

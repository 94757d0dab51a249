package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.MoveState;
import org.junit.jupiter.api.Test;

/** A move waits for a destination that is down, while its customer keeps writing. */
class BlockedMoveTest {
    private static final int RECORD_COUNT = 40;
    private static final String VALUE = "v".repeat(256 << 10);

    @Test
    void dropsGrowingDeltaAndStillCopiesEveryRecord() {
        FaultScript.run(script -> {
            script.cutLinks((from, to) -> from.jurisdiction == US && to.jurisdiction == EU);
            int attempt = script.startMove(EU, US);
            script.runForMillis(15_000);
            assertThat(script.getCounter(script.getNode(EU, 0), "move_streams_restarted"))
                    .isZero();

            for (int index = 0; index < RECORD_COUNT; index++) {
                script.write(EU, "document/" + index, VALUE);
            }
            script.runForMillis(1_000);
            assertThat(script.getCounter(script.getNode(EU, 0), "move_streams_restarted"))
                    .isOne();

            script.healLinks();
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            for (int index = 0; index < RECORD_COUNT; index++) {
                assertThat(script.read(US, "document/" + index).equals(VALUE)).isTrue();
            }
        });
    }
}

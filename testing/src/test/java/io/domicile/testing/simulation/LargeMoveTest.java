package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.MoveState;
import org.junit.jupiter.api.Test;

/** A move of 300 chunks, which takes at least 24 s with one chunk per border round trip of 80 ms. */
class LargeMoveTest {
    private static final int CHUNK_COUNT = 300;
    private static final int CHUNK_BYTES = 420;
    private static final String VALUE = "v".repeat(CHUNK_BYTES);
    private static final ShardSettings SETTINGS = FaultScript.createSettings(CHUNK_BYTES);

    @Test
    void copiesFasterThanOneChunkPerRoundTripDespiteLeaderChange() {
        FaultScript.run(SETTINGS, script -> {
            writeRecords(script);
            long startMillis = script.getNowMillis();
            int attempt = script.startMove(EU, US);
            SimulatedNode leader = script.getNode(EU, 0);
            script.waitUntil(() -> script.getCounter(leader, "move_chunks_sent") > CHUNK_COUNT / 2);
            leader.holdDown(true);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);

            assertThat(script.getNowMillis() - startMillis).isLessThan(15_000);
            assertRecordsArrived(script);
        });
    }

    @Test
    void copiesEveryRecordOverBorderThatLosesRepeatsAndReordersChunks() {
        FaultScript.run(SETTINGS, script -> {
            writeRecords(script);
            script.cluster.network.addBorderNoise(new SimulatedNetwork.Noise(0.05, 0.1, 0.2, 60));
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            assertThat(script.getCounter(script.getNode(EU, 0), "move_chunks_repeated"))
                    .isPositive();
            assertRecordsArrived(script);
        });
    }

    private static void writeRecords(FaultScript script) {
        for (int index = 0; index < CHUNK_COUNT; index++) {
            script.write(EU, "document/" + index, VALUE);
        }
    }

    private static void assertRecordsArrived(FaultScript script) {
        for (int index = 0; index < CHUNK_COUNT; index++) {
            assertThat(script.read(US, "document/" + index)).isEqualTo(VALUE);
        }
    }
}

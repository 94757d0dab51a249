package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move of 300 chunks, which takes at least 24 s with one chunk per border round trip of 80 ms. */
class LargeMoveTest {
    private static final int CHUNK_COUNT = 300;
    private static final int CHUNK_BYTES = 420;
    private static final int CHANGE_STRIDE = 5;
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

    @Test
    void retainsReorderedChunksWhenWaitListIsFull() {
        int maxPendingRequests = 2;
        ShardSettings settings = new ShardSettings(
                SETTINGS.supportMillis(),
                SETTINGS.checkpointBytes(),
                SETTINGS.retainedLogBytes(),
                SETTINGS.chunkBytes(),
                maxPendingRequests,
                SETTINGS.maxTransfers(),
                SETTINGS.idempotencyRetentionMillis(),
                SETTINGS.homeFollowMillis(),
                SETTINGS.scrubIntervalMillis(),
                SETTINGS.busyRequestRate(),
                SETTINGS.maxBacklogBytes());
        FaultScript.run(settings, script -> {
            writeRecords(script);
            script.cluster.network.addBorderNoise(new SimulatedNetwork.Noise(0, 0, 0.2, 60));
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_ERASING);

            assertThat(script.sumCounters(EU, "move_chunks_repeated")).isLessThan(CHUNK_COUNT / 10);
            assertRecordsArrived(script);
        });
    }

    /** The first keys are behind the resume point, the middle ones are staged beyond it, and the last are not sent yet. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesUnderNewSourceLeaderWithChangesAndDeletions(boolean restartsAllReplicas) {
        FaultScript.run(SETTINGS, script -> {
            writeRecords(script);
            int attempt = startSlowMove(script);
            long sentCount = script.getCounter(script.getNode(EU, 0), "move_chunks_sent");
            script.cutLinks((from, to) -> from.jurisdiction == EU && to.jurisdiction == US);
            for (int index = 0; index < CHUNK_COUNT; index += CHANGE_STRIDE) {
                script.call(
                        EU,
                        script.createTransaction(
                                script.createOperation(OperationType.OPERATION_TYPE_DELETE, "document/" + index)));
                script.write(EU, "document/" + (index + 1), "changed");
            }
            script.cluster.listNodes(EU).stream()
                    .limit(restartsAllReplicas ? 3 : 1)
                    .forEach(node -> node.holdDown(true));
            script.runForMillis(2_000);
            script.healLinks();
            if (restartsAllReplicas) {
                script.cluster.listNodes(EU).forEach(SimulatedNode::release);
            }
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);

            assertThat(script.sumCounters(EU, "move_streams_resumed")).isPositive();
            assertThat(sentCount + script.sumCounters(EU, "move_chunks_sent")).isLessThan(CHUNK_COUNT * 5 / 4);
            for (int index = 0; index < CHUNK_COUNT; index++) {
                assertThat(script.read(US, "document/" + index))
                        .isEqualTo(index % CHANGE_STRIDE == 0 ? "" : index % CHANGE_STRIDE == 1 ? "changed" : VALUE);
            }
        });
    }

    @Test
    void continuesUnderNewDestinationLeader() {
        FaultScript.run(SETTINGS, script -> {
            writeRecords(script);
            int attempt = startSlowMove(script);
            script.getNode(US, script.customer.digest().getInitialHome()).holdDown(true);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);

            assertThat(script.sumCounters(EU, "move_chunks_sent")).isLessThan(CHUNK_COUNT * 5 / 4);
            assertRecordsArrived(script);
        });
    }

    /** Returns the attempt once two thirds of the records are sent. */
    private static int startSlowMove(FaultScript script) {
        script.cluster.network.addBandwidthLimit(new SimulatedNetwork.BandwidthLimit(
                50 * CHUNK_BYTES, (from, to) -> from.jurisdiction != to.jurisdiction));
        int attempt = script.startMove(EU, US);
        script.waitUntil(() -> script.sumCounters(EU, "move_chunks_sent") > CHUNK_COUNT * 2 / 3);
        return attempt;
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

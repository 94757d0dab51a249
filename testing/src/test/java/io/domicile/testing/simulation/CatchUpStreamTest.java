package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import org.junit.jupiter.api.Test;

/** An empty replica copies a customer of 300 chunks, with one value of many fragments. */
class CatchUpStreamTest {
    private static final int CHUNK_COUNT = 300;
    private static final int CHUNK_BYTES = 420;
    private static final String VALUE = "v".repeat(CHUNK_BYTES);
    private static final String LARGE_VALUE = "0123456789a".repeat(CHUNK_BYTES);
    private static final ShardSettings SETTINGS =
            FaultScript.createSettings(CHUNK_BYTES).withBufferBytes(1 << 20, 5_000);

    @Test
    void copiesEveryRecordOverLinksThatLoseRepeatAndReorderChunks() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode replica = startRebuild(script);
            SimulatedNetwork.Noise noise = new SimulatedNetwork.Noise(0.03, 0.1, 0.2, 30);
            script.cluster.network.addNoise(EU, noise);
            script.waitUntil(() -> script.getCounter(replica, "customers_copied") > 0);
            script.cluster.network.removeNoise(EU, noise);
            script.waitUntilSettled();

            assertThat(script.sumCounters(EU, "copy_chunks_repeated")).isPositive();
            assertThat(script.getCounter(replica, "copy_fragments_received")).isPositive();
            assertThat(readValue(script, replica, "large")).isEqualTo(LARGE_VALUE);
            for (int index = 0; index < CHUNK_COUNT; index++) {
                assertThat(readValue(script, replica, "document/" + index)).isEqualTo(VALUE);
            }
        });
    }

    /** The residency and erasure checks fail if a retained chunk is sent or stored after the move is done. */
    @Test
    void departureOfTheCustomerAbortsItsStream() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode replica = startRebuild(script);
            script.cluster.network.addBandwidthLimit(new SimulatedNetwork.BandwidthLimit(
                    20_000, (from, to) -> from.jurisdiction == EU && to == replica.machine));
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            script.waitUntilSettled();

            assertThat(script.sumCounters(EU, "copy_streams_aborted")).isPositive();
        });
    }

    @Test
    void rehomeDuringTheCopyHoldsBoundedChanges() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode replica = script.getNode(EU, 2);
            replica.holdDown(false);
            for (int index = 0; index < 4 * CHUNK_COUNT; index++) {
                script.write(EU, "document/" + index, VALUE);
            }
            script.cluster.network.addBandwidthLimit(new SimulatedNetwork.BandwidthLimit(
                    60_000, (from, to) -> from.jurisdiction == EU && to == replica.machine));
            replica.release();
            script.waitUntil(() -> script.sumCounters(EU, "copies_continued") > 0);

            script.call(EU, script.createRehome(1));
            for (int index = 0; index < 100; index++) {
                script.write(EU, "key", VALUE + index);
            }

            assertThat(script.getCounter(replica, "customers_copied")).isZero();
            assertThat(script.getCounter(replica, "entries_held") * CHUNK_BYTES)
                    .isBetween(1L, 2 * SETTINGS.retainedLogBytes());
            script.waitUntilSettled();
            script.runForMillis(1_000);
            assertThat(readValue(script, replica, "key")).isEqualTo(VALUE + 99);
        });
    }

    private static SimulatedNode startRebuild(FaultScript script) {
        for (int index = 0; index < CHUNK_COUNT; index++) {
            script.write(EU, "document/" + index, VALUE);
        }
        script.write(EU, "large", LARGE_VALUE);
        SimulatedNode replica = script.getNode(EU, 2);
        replica.holdDown(true);
        replica.replaceDevice(true);
        replica.release();
        script.waitUntil(() -> script.sumCounters(EU, "copies_continued") > 0);
        return replica;
    }

    private static String readValue(FaultScript script, SimulatedNode node, String key) {
        return node.findShard(0)
                .store
                .getRecord(
                        script.customer.digest(),
                        script.createOperation(OperationType.OPERATION_TYPE_GET, key)
                                .getKey())
                .getValue()
                .toStringUtf8();
    }
}

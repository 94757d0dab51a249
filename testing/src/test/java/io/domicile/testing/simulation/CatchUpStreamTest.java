package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.testing.KnownBugException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
            script.waitUntil(() -> replica.findShard(0).store.getHeader(script.customer.digest()) != null);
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
    void copyContinuesAfterItsLinksHaveStalled() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode replica = startMerge(script, CHUNK_COUNT, LARGE_VALUE);
            script.runForMillis(15_000);
            assertThat(script.getCounter(replica, "customers_copied")).isZero();

            script.cutLinks((from, to) -> from == replica.machine || to == replica.machine);
            script.runForMillis(4_000);
            script.healLinks();
            script.waitUntil(() -> script.getCounter(replica, "customers_copied") > 0);

            assertThat(script.getCounter(replica, "copy_bytes_received"))
                    .isLessThan(CHUNK_COUNT * LARGE_VALUE.length() * 5L / 4);
        });
    }

    /** The writer appends half as much as the link carries. After a re-home, its entries share that link. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catchUpEndsWhileAWriterAppends(boolean rehomes) {
        FaultScript.run(FaultScript.createSettings(8 << 10).withBufferBytes(1 << 20, 100_000), script -> {
            SimulatedNode replica = startMerge(script, CHUNK_COUNT, LARGE_VALUE);
            Request.Builder rehome = script.createRehome(rehomes ? 1 : 0).toBuilder();
            rehome.getRehomeBuilder().setPinned(true);
            script.call(EU, rehome.build());

            long startMillis = script.getNowMillis();
            while (!script.listGroups(replica).stream().allMatch(GroupStatus::getCaughtUp)) {
                assertThat(script.getNowMillis() - startMillis)
                        .as("duration of the catch-up")
                        .isLessThan(200_000);
                script.write(EU, "ledger/%09d".formatted(script.getNowMillis()), LARGE_VALUE);
                script.runForMillis(130);
            }
        });
    }

    @Test
    void rehomeDuringTheCopyHoldsBoundedChanges() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode replica = rehomeDuringMerge(script, 4 * CHUNK_COUNT, VALUE, 100);

            assertThat(script.getCounter(replica, "customers_copied")).isZero();
            long heldCount = script.getCounter(replica, "entries_held");
            assertThat(heldCount * CHUNK_BYTES).isGreaterThan(2 * SETTINGS.retainedLogBytes());
            assertThat((heldCount - script.getCounter(replica, "held_entries_dropped")) * CHUNK_BYTES)
                    .isBetween(0L, 2 * SETTINGS.retainedLogBytes());
            script.waitUntilSettled();
            script.runForMillis(1_000);
            assertThat(readValue(script, replica, "key")).isEqualTo(VALUE + 99);
        });
    }

    @Test
    void mergingFollowerCompletesQuorumWhileHeldChangesFitIntoMemory() {
        FaultScript.run(SETTINGS.withBufferBytes(1 << 20, 30_000), CatchUpStreamTest::assertCommitDuringMerge);
    }

    @Test
    void mergingFollowerCompletesQuorumWhenHeldChangesExceedMemory() {
        FaultScript.run(SETTINGS, CatchUpStreamTest::assertCommitDuringMerge);
    }

    @Test
    void otherCustomersWriteBeyondTheLimitBehindAHeldChange() {
        FaultScript.runWithNeighbors(1, SETTINGS, script -> {
            SimulatedNode replica = writeBehindHeldChange(script);

            assertThat(script.getCounter(replica, "customers_copied")).isZero();
        });
    }

    @Test
    void detachedChangeSurvivesARestartAndTheLossOfItsLeader() {
        FaultScript.runWithNeighbors(1, SETTINGS.withBufferBytes(50_000, 5_000), script -> {
            SimulatedNode replica = writeBehindHeldChange(script);
            script.getNode(EU, 1).holdDown(true);
            replica.holdDown(true);
            replica.release();
            script.getNode(EU, 0).release();

            script.waitUntil(() -> script.call(EU, script.createGet("key")).hasTransaction());
            assertThat(script.read(EU, "key")).isEqualTo("last");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryUsesDetachedChanges(boolean keepsEarlierChanges) {
        FaultScript.runWithNeighbors(1, SETTINGS.withBufferBytes(50_000, 5_000), script -> {
            SimulatedNode replica = writeBehindHeldChange(script);
            script.getNode(EU, 1).holdDown(true);
            script.getNode(EU, 1).replaceDevice(true);
            if (keepsEarlierChanges) {
                script.getNode(EU, 0).markUntrusted();
            } else {
                script.getNode(EU, 0).replaceDevice(true);
            }
            Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
            script.cluster.listNodes(EU).forEach(SimulatedNode::release);
            script.recoverJurisdiction(EU, endLoss);

            if (keepsEarlierChanges) {
                assertThat(script.cluster.listNodes(EU))
                        .allMatch(node -> readValue(script, node, "key").equals("last"));
            } else {
                assertThat(readValue(script, replica, "key")).isEqualTo("last");
                assertThat(script.call(EU, script.createGet("key")).hasFailure())
                        .isTrue();
            }
        });
    }

    @Test
    void writesBeyondTheLimitResumeAfterTheCopyWhileARegionIsDown() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode replica = rehomeDuringMerge(script, CHUNK_COUNT, LARGE_VALUE, 1);
            script.getNode(EU, 0).holdDown(false);
            List<Integer> acknowledgedIndexes = IntStream.range(0, 30)
                    .filter(index -> script.call(EU, script.createPut("key/" + index, VALUE + index))
                            .hasTransaction())
                    .boxed()
                    .toList();
            assertThat(acknowledgedIndexes)
                    .as("writes within the limit")
                    .isNotEmpty()
                    .hasSizeLessThan(30);

            script.waitUntil(() -> script.getCounter(replica, "customers_copied") > 0);
            script.write(EU, "key", "last");
            script.runForMillis(1_000);

            for (int index : acknowledgedIndexes) {
                assertThat(script.read(EU, "key/" + index)).isEqualTo(VALUE + index);
                assertThat(readValue(script, replica, "key/" + index)).isEqualTo(VALUE + index);
            }
        });
    }

    @Test
    @ExpectedToFail(value = "A follower keeps held changes only in memory", withExceptions = KnownBugException.class)
    void writesBeyondTheLimitDoNotWaitForTheCopyWhileARegionIsDown() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode replica = rehomeDuringMerge(script, CHUNK_COUNT, LARGE_VALUE, 1);
            script.getNode(EU, 0).holdDown(/* losesPower= */ false);
            script.write(EU, "key", "within the limit");

            boolean acceptsAllWrites = IntStream.range(0, 30)
                    .allMatch(index -> script.call(EU, script.createPut("key/" + index, VALUE))
                            .hasTransaction());

            assertThat(script.getCounter(replica, "customers_copied")).isZero();
            KnownBugException.throwIf(!acceptsAllWrites, "a write has timed out during the copy");
        });
    }

    /** Returns a merging replica that holds the value "last" while {@code eu-1} is down, and has applied much behind it. */
    private static SimulatedNode writeBehindHeldChange(FaultScript script) {
        Customer neighbor = script.neighbors.getFirst();
        script.await(script.startUnrecordedCall(neighbor.createRequest()
                .setRehome(Rehome.newBuilder().setHome(1).setPinned(true))
                .build()));
        script.runForMillis(500);
        SimulatedNode replica = rehomeDuringMerge(script, CHUNK_COUNT, LARGE_VALUE, 30);
        script.getNode(EU, 0).holdDown(true);
        script.write(EU, "key", "last");
        Request.Builder write = neighbor.createRequest();
        write.getTransactionBuilder()
                .addOperationsBuilder()
                .setType(OperationType.OPERATION_TYPE_PUT)
                .setKey(ByteString.copyFromUtf8("key"))
                .setValue(ByteString.copyFromUtf8(VALUE));
        for (int count = 0; count < 200; count++) {
            assertThat(script.await(script.startUnrecordedCall(write.build())).hasTransaction())
                    .isTrue();
        }
        return replica;
    }

    private static void assertCommitDuringMerge(FaultScript script) {
        // The documents exceed the leader's minimum retention of 1 MiB, and take less than homeFollowMillis.
        SimulatedNode replica = rehomeDuringMerge(script, CHUNK_COUNT, LARGE_VALUE, 30);
        assertThat(script.getCounter(replica, "entries_held")).isBetween(1L, 30L);
        script.getNode(EU, 0).holdDown(false);

        script.write(EU, "key", "last");

        assertThat(script.getCounter(replica, "customers_copied")).isZero();
        script.getNode(EU, 0).release();
        script.waitUntil(() -> script.getCounter(replica, "customers_copied") > 0);
        script.waitUntilSettled();
        script.runForMillis(1_000);
        assertThat(readValue(script, replica, "key")).isEqualTo("last");
    }

    /** Returns a merging replica, for which {@code writeCount} changes in the new home's log follow a gap. */
    private static SimulatedNode rehomeDuringMerge(
            FaultScript script, int documentCount, String document, int writeCount) {
        SimulatedNode replica = startMerge(script, documentCount, document);
        script.call(EU, script.createRehome(1));
        for (int index = 0; index < writeCount; index++) {
            script.write(EU, "key", VALUE + index);
        }
        return replica;
    }

    private static SimulatedNode startMerge(FaultScript script, int documentCount, String document) {
        SimulatedNode replica = script.getNode(EU, 2);
        replica.holdDown(false);
        for (int index = 0; index < documentCount; index++) {
            script.write(EU, "document/" + index, document);
        }
        script.cluster.network.addBandwidthLimit(new SimulatedNetwork.BandwidthLimit(
                60_000, (from, to) -> from.jurisdiction == EU && to == replica.machine));
        replica.release();
        script.waitUntil(() -> script.sumCounters(EU, "copies_continued") > 0);
        return replica;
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

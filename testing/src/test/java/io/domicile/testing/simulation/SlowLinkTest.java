package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large values on slow links. Chunks, values and rates are 1/8 of the real ones, which leaves all times unchanged. */
class SlowLinkTest {
    private static final int SCALE = 8;
    private static final int CHUNK_BYTES = ShardSettings.DEFAULT.chunkBytes() / SCALE;
    private static final int VALUE_BYTES = (4 << 20) / SCALE;
    private static final ShardSettings SETTINGS = FaultScript.createSettings(CHUNK_BYTES);
    private static final BiPredicate<Machine, Machine> BORDERS = (from, to) -> from.jurisdiction != to.jurisdiction;
    private static final BiPredicate<Machine, Machine> INSIDE_EU =
            (from, to) -> from.jurisdiction == EU && to.jurisdiction == EU;

    @ParameterizedTest
    @ValueSource(ints = {100, 10, 1})
    void movesLargeValueAndStoredResultWithoutRepeatingChunks(int megabitsPerSecond) {
        FaultScript.run(SETTINGS, script -> {
            script.write(EU, "large", createValue(1));
            Request.Builder transaction =
                    script.createPut("small", "x").toBuilder().setIdempotencyKey(ByteString.copyFromUtf8("order"));
            for (int count = 0; count < 2; count++) {
                transaction
                        .getTransactionBuilder()
                        .addOperations(script.createOperation(OperationType.OPERATION_TYPE_GET, "large"));
            }
            Response first = script.call(EU, transaction.build());
            script.write(EU, "large", "small again");
            limitBandwidth(script, megabitsPerSecond, BORDERS);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            assertThat(first.getSerializedSize()).isGreaterThan(2 * VALUE_BYTES);
            assertThat(script.call(US, transaction.build()).getTransaction()).isEqualTo(first.getTransaction());
            assertThat(script.sumCounters(EU, "move_chunks_sent")).isGreaterThan(2L * VALUE_BYTES / CHUNK_BYTES);
            assertThat(script.sumCounters(EU, "move_chunks_repeated")).isZero();
        });
    }

    /** The first freeze starts about one border round trip after the move. */
    @ParameterizedTest
    @ValueSource(ints = {0, 40, 80, 100})
    void movesValueThatIsWrittenJustBeforeTheFreeze(int delayMillis) {
        FaultScript.run(SETTINGS, script -> {
            limitBandwidth(script, 10, BORDERS);
            int attempt = script.startMove(EU, US);
            script.runForMillis(delayMillis);
            script.write(EU, "large", createValue(1));
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);

            assertThat(script.read(US, "large")).isEqualTo(createValue(1));
        });
    }

    @Test
    void overtakesWriterThatRewritesValueFasterThanTheBorderCarriesIt() {
        FaultScript.run(SETTINGS, script -> {
            script.write(EU, "large", createValue(0));
            limitBandwidth(script, 10, BORDERS);
            int attempt = script.startMove(EU, US);
            long deadlineMillis = script.getNowMillis() + 60_000;
            int lastWritten = 0;
            for (int index = 1;
                    script.cluster.monitor.getTracker(script.customer).getOwner() == EU;
                    index++) {
                assertThat(script.getNowMillis()).isLessThan(deadlineMillis);
                Response response = script.call(EU, script.createPut("large", createValue(index)));
                lastWritten = response.hasTransaction() ? index : lastWritten;
                script.runForMillis(400);
            }
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);

            assertThat(script.read(US, "large")).isEqualTo(createValue(lastWritten));
        });
    }

    @Test
    void continuesValueUnderNewLeaderOfTheDestination() {
        FaultScript.run(SETTINGS, script -> {
            script.write(EU, "large", createValue(1));
            limitBandwidth(script, 10, BORDERS);
            int attempt = script.startMove(EU, US);
            script.waitUntil(() -> script.sumCounters(EU, "move_chunks_sent") > 4);
            script.getNode(US, script.customer.digest().getInitialHome()).holdDown(true);
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);

            assertThat(script.read(US, "large")).isEqualTo(createValue(1));
            assertThat(script.sumCounters(EU, "move_streams_restarted")).isZero();
        });
    }

    /** The residency check fails if the chunk, which takes 13 s, arrives after the move is aborted. */
    @Test
    void reportsAbortOnlyAfterSlowChunkHasArrived() {
        FaultScript.run(SETTINGS, script -> {
            script.write(EU, "large", createValue(1));
            limitBandwidth(script, 0.3, BORDERS);
            long startMillis = script.getNowMillis();
            int attempt = script.startMove(EU, US);
            script.runForMillis(500);
            script.abortMove(EU, attempt);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ABORTED);

            assertThat(script.getNowMillis() - startMillis).isBetween(13_000L, 20_000L);
            script.runForMillis(20_000);
        });
    }

    @Test
    void answersControlMessageWhileChunkOccupiesTheBorder() {
        FaultScript.run(SETTINGS, script -> {
            script.write(EU, "large", createValue(1));
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            limitBandwidth(script, 1, BORDERS);
            script.startMove(US, EU);
            script.runForMillis(500);
            long startMillis = script.getNowMillis();
            Response location = script.call(
                    EU,
                    script.customer
                            .createRequest()
                            .setLocate(Empty.getDefaultInstance())
                            .build());

            assertThat(location.getPlacement().getJurisdiction()).isEqualTo("us");
            assertThat(script.getNowMillis() - startMillis).isLessThan(500);
        });
    }

    @Test
    void movesValueIntoJurisdictionWithSlowLinks() {
        FaultScript.run(SETTINGS, script -> {
            script.write(EU, "large", createValue(1));
            limitBandwidth(script, 10, (from, to) -> to.jurisdiction == US);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            assertThat(script.read(US, "large")).isEqualTo(createValue(1));
            assertThat(script.sumCounters(US, "commit_timeouts")).isZero();
        });
    }

    @Test
    void replicatesLargeValuesOnceAndKeepsTheLeader() {
        FaultScript.run(SETTINGS, script -> {
            limitBandwidth(script, 10, INSIDE_EU);
            long startMillis = script.getNowMillis();
            for (int index = 0; index < 2; index++) {
                script.startCall(
                        script.cluster.listClients(EU).getFirst(),
                        script.createPut("large" + index, createValue(index)));
            }
            long startSequence = getSequence(script, 0);
            script.waitUntil(
                    () -> getSequence(script, 1) >= startSequence + 2 && getSequence(script, 2) >= startSequence + 2);

            // One value takes 3.4 s, so none was sent twice.
            assertThat(script.getNowMillis() - startMillis).isLessThan(10_000);
            assertThat(script.sumCounters(EU, "commit_timeouts")).isZero();
            assertThat(script.read(EU, "large1")).isEqualTo(createValue(1));
        });
    }

    @Test
    void rebuildsReplicaWithLargeValues() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode replica = script.getNode(EU, 2);
            replica.holdDown(true);
            for (int index = 0; index < 12; index++) {
                script.write(EU, "large" + index % 2, createValue(index));
            }
            script.runForMillis(3_000);
            limitBandwidth(script, 10, INSIDE_EU);
            long startMillis = script.getNowMillis();
            replica.release();
            script.waitUntilSettled();

            assertThat(script.getCounter(replica, "customers_copied")).isOne();
            assertThat(getSequence(script, 2)).isEqualTo(getSequence(script, 0));
            assertThat(script.getNowMillis() - startMillis).isLessThan(15_000);
        });
    }

    @Test
    void relaysReadOfLargeValue() {
        FaultScript.run(SETTINGS, script -> {
            script.write(EU, "large", createValue(1));
            limitBandwidth(script, 10, INSIDE_EU);
            Response response = script.await(script.askNode(
                    script.getNode(EU, 1),
                    script.createGet("large").toBuilder().setRelay(true).build()));

            assertThat(response.getFailure().getDetail()).isEmpty();
            assertThat(response.getTransaction().getResults(0).getValue().toStringUtf8())
                    .isEqualTo(createValue(1));
        });
    }

    /** The new home gets the log of the old one seconds late, so it must copy each customer from a peer. */
    @Test
    void servesRehomedCustomersWhileLogOfOldHomeIsCongested() {
        FaultScript.runWithOnlyNeighbors(ScaleSimulation.createTopology(1, 1), 12, SETTINGS, script -> {
            script.initializeCustomer();
            Machine oldHome = script.getNode(EU, 0).machine;
            Machine newHome = script.getNode(EU, 1).machine;
            limitBandwidth(script, 2, (from, to) -> from == oldHome && to == newHome);
            script.write(EU, "large", createValue(1));
            script.runForMillis(1_000);

            for (Customer neighbor : script.neighbors) {
                Request rehome = neighbor.createRequest()
                        .setRehome(Rehome.newBuilder().setHome(1))
                        .build();
                assertThat(script.await(script.startUnrecordedCall(rehome)).hasPlacement())
                        .isTrue();
                long startMillis = script.getNowMillis();
                Request read = neighbor.createRequest()
                        .setTransaction(script.createGet("key").getTransaction())
                        .build();
                Response response = script.await(script.startUnrecordedCall(read));

                assertThat(response.getFailure().getDetail()).isEmpty();
                assertThat(script.getNowMillis() - startMillis).isLessThan(500);
            }
            assertThat(script.getCounter(script.getNode(EU, 1), "customers_copied"))
                    .isGreaterThanOrEqualTo(12);
        });
    }

    private static long getSequence(FaultScript script, int region) {
        return script.getNode(EU, region)
                .findShard(0)
                .store
                .getHeader(script.customer.digest())
                .getSequence();
    }

    private static void limitBandwidth(
            FaultScript script, double megabitsPerSecond, BiPredicate<Machine, Machine> selector) {
        script.cluster.network.addBandwidthLimit(
                new SimulatedNetwork.BandwidthLimit(megabitsPerSecond * 1_000_000 / Byte.SIZE / SCALE, selector));
    }

    /** No two fragments of a value are equal. */
    private static String createValue(int seed) {
        return IntStream.range(0, VALUE_BYTES / 8)
                .mapToObj(index -> Integer.toString(10_000_000 + seed * 100_000 + index))
                .collect(Collectors.joining());
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.StoredResults;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.LegalHold;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.StoredResult;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.testing.simulation.PlantedBug.Edit;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripts of purges and legal holds. The seeds also purge, under all faults. */
class PurgeAndHoldTest {
    private static final String SECRET = "passport-4711";

    enum Bug {
        JOURNAL_KEPT(
                PurgeAndHoldTest::purgeDeletedRecord,
                new Edit("core.state.RecordRewrite", "Purge.KEPT", "Purge.KEPT || kind.isOmittedFromMoves()")),
        READ_VALUE_KEPT(
                PurgeAndHoldTest::purgeDeletedRecord,
                new Edit("core.state.RecordRewrite", "hasReadValue ? result", "false ? result")),
        TIMER_DROPPED(
                PurgeAndHoldTest::purgeDeletedRecord,
                new Edit("core.state.RecordRewrite", "if (record.getExpiresAtMillis() != 0)", "if (false)")),
        HOLD_LEFT_BEHIND(
                PurgeAndHoldTest::moveHeldCustomer,
                new Edit("core.move.ChunkStager", ".setHasHolds(finalState.getHasHolds())", "")),
        HELD_MOVE_CONTINUES(
                PurgeAndHoldTest::holdMovingCustomer,
                new Edit("core.request.HoldCommands", "&& !undecided.getPurge()", "&& false")),
        EXPIRED_RECORD_KEPT(
                PurgeAndHoldTest::purgeExpiredRecord,
                new Edit("core.move.PurgeCommitter", "hasExpiredRecords(customer) ||", "")),
        HELD_PURGE_CONTINUES(
                PurgeAndHoldTest::holdCustomerDuringPurge,
                new Edit("core.request.HoldCommands", "&& placement.getHasHolds()", "&& false"));

        final transient Runnable script;
        final transient Edit edit;

        Bug(Runnable script, Edit edit) {
            this.script = script;
            this.edit = edit;
        }
    }

    /** Runs the script of the bug with the given ordinal, and returns its failure. */
    static final class Runner implements LongFunction<String> {
        @Override
        public String apply(long ordinal) {
            try {
                Bug.values()[(int) ordinal].script.run();
                return "";
            } catch (AssertionError failure) {
                return failure.toString();
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void findsPlantedBug(Bug bug, @TempDir Path workDirectory) throws IOException, ReflectiveOperationException {
        assertThat(MutatedProduct.createRunner(Runner.class, List.of(bug.edit), workDirectory)
                        .apply(bug.ordinal()))
                .contains("[" + bug + "]");
    }

    @Test
    void purgeErasesDeletedRecordAndKeepsTheRest() {
        purgeDeletedRecord();
    }

    @Test
    void purgeErasesChecksumsOfTransactions() {
        FaultScript.run(ShardSettings.DEFAULT, script -> {
            // Concurrent requests have separate slots, so the purge's result does not replace all.
            Stream.of("1234", "5678", "9012")
                    .map(pin -> script.startUnrecordedCall(script.createPut("pin", pin)))
                    .toList()
                    .forEach(script::await);
            assertThat(listTransactionResults(script)).anyMatch(result -> result.getCommandChecksum() != 0);

            ExpirySteps.purgeCustomer(script);

            assertThat(listTransactionResults(script))
                    .isNotEmpty()
                    .allMatch(result -> result.getCommandChecksum() == 0);
        });
    }

    private static List<StoredResult> listTransactionResults(FaultScript script) {
        List<StoredResult> results = new ArrayList<>();
        script.getNode(EU, 0)
                .findShard(0)
                .store
                .salvageRecords(script.customer.digest(), SystemKeys.FIRST_RESULT, SystemKeys.END, record -> {
                    if (ResultKeys.isResultKey(Slice.copyOf(record.getKey()))
                            && StoredResults.decodeResponse(record).hasTransaction()) {
                        results.add(Slice.copyOf(record.getValue()).parseMessage(StoredResult.parser()));
                    }
                    return true;
                });
        return results;
    }

    @Test
    void holdMovesWithCustomer() {
        moveHeldCustomer();
    }

    @Test
    void blockingHoldIsRefusedUntilMoveIsAborted() {
        holdMovingCustomer();
    }

    @Test
    void purgeErasesRecordThatHasJustExpired() {
        purgeExpiredRecord();
    }

    @Test
    void holdAbortsPurge() {
        holdCustomerDuringPurge();
    }

    @Test
    void purgeWaitsForAbsentReplicaWhichThenCopiesTheCustomer() {
        FaultScript.run(FaultScript.createSettings(1_000), script -> {
            IntStream.range(0, 50).forEach(index -> script.write(EU, "key" + index, SECRET + "v".repeat(300)));
            script.getNode(EU, 2).holdDown(/* losesPower= */ true);
            IntStream.range(0, 50).forEach(index -> script.write(EU, "key" + index, index + "w".repeat(300)));

            int attempt = startPurge(script);
            script.runForMillis(5_000);
            assertThat(script.getMove(EU, attempt).getWaitingForList())
                    .containsExactly(script.getNode(EU, 2).machine.name);
            script.getNode(EU, 2).release();
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);

            assertThat(isStored(script, SECRET)).isFalse();
            script.waitUntilSettled();
            script.call(EU, script.createRehome(2));
            assertThat(script.read(EU, "key49")).startsWith("49w");
        });
    }

    @Test
    void damagedReplicaGetsThePurgedRecordsFromAPeer() {
        FaultScript.run(script -> {
            SimulatedShard shard = script.getNode(EU, 1).findShard(0);
            script.write(EU, "key", "new");
            script.runForMillis(100);
            script.cutLinks((from, to) -> from == script.getNode(EU, 1).machine || to == script.getNode(EU, 1).machine);
            shard.execute(() -> shard.store.markCustomerDamaged(script.customer.digest()));
            int attempt = startPurge(script);
            script.healLinks();

            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);

            script.waitUntilSettled();
            script.call(EU, script.createRehome(1));
            assertThat(script.read(EU, "key")).isEqualTo("new");
        });
    }

    @Test
    void purgeThatIsRepeatedAfterAMoveGetsItsFirstResult() {
        FaultScript.run(script -> {
            String moveId = sendRequest(script, EU, addKey(createPurge(script, EU), "purge"))
                    .getMove()
                    .getMoveId();
            script.waitForMove(MoveId.parse(moveId).attempt(), MoveState.MOVE_STATE_DONE);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            Response repeat = sendRequest(script, US, addKey(createPurge(script, US), "purge"));

            assertThat(repeat.getMove().getMoveId()).isEqualTo(moveId);
        });
    }

    /** The disk of {@code region} accepts writes, but lacks the space for a second copy of the customer. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void purgeThatDoesNotFitWaitsBeforeItsCommit(int region) {
        FaultScript.run(FaultScript.createSettings(4_000, 50_000), script -> {
            IntStream.range(0, 60).forEach(index -> script.write(EU, "key" + index, "v".repeat(10_000)));
            script.runForMillis(5_000);
            SimulatedDisk disk = script.getNode(EU, region).getDevice().disk;
            disk.setCapacityBytes(disk.getUsedBytes() + 450_000);
            script.runForMillis(2_000);

            int attempt = startPurge(script);
            script.runForMillis(4_000);

            assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly("disk space");
            assertThat(script.getNode(EU, region).findShard(0).store.hasCapacity())
                    .isTrue();
            script.write(EU, "key", "new");
            disk.setCapacityBytes(Long.MAX_VALUE);
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    private static void purgeDeletedRecord() {
        Topology topology = FeedConsumer.enableFeeds(ScaleSimulation.createTopology(1, 2), 900);
        FaultScript.runWithoutCustomer(topology, ShardSettings.DEFAULT, script -> {
            assertThat(script.call(EU, script.createCustomer(0)).hasPlacement()).isTrue();
            Request payment = addKey(
                    script.createTransaction(script.createOperation(OperationType.OPERATION_TYPE_ADD, "balance")
                            .setAmount(7)),
                    "pay");
            Request.Builder deletion = addKey(script.createGet("read"), "delete").toBuilder();
            deletion.getTransactionBuilder()
                    .addOperations(script.createOperation(OperationType.OPERATION_TYPE_DELETE, "read"));
            Operation.Builder token = script.createOperation(OperationType.OPERATION_TYPE_PUT, "token")
                    .setTtlSeconds(10);
            for (Request request : List.of(
                    script.createPut("read", ("read-" + SECRET).repeat(3)),
                    script.createPut("key", ("key-" + SECRET).repeat(3)),
                    script.createPut("key", "new"),
                    script.createTransaction(token),
                    payment,
                    deletion.build())) {
                assertThat(sendRequest(script, EU, request).hasTransaction()).isTrue();
            }
            script.getNode(EU, 0).holdDown(/* losesPower= */ false);
            script.getNode(EU, 0).release();
            assertThat(isStored(script, "key-" + SECRET)).isTrue();

            script.waitForMove(startPurge(script), MoveState.MOVE_STATE_DONE);

            assertThat(isStored(script, "key-" + SECRET)).as("JOURNAL_KEPT").isFalse();
            assertThat(isStored(script, "read-" + SECRET)).as("READ_VALUE_KEPT").isFalse();
            assertThat(sendRequest(script, EU, payment)
                            .getTransaction()
                            .getResults(0)
                            .getValue()
                            .toStringUtf8())
                    .isEqualTo("7");
            assertThat(sendRequest(script, EU, script.createGet("key"))
                            .getTransaction()
                            .getResults(0)
                            .getValue()
                            .toStringUtf8())
                    .isEqualTo("new");
            sendRequest(script, EU, script.createPut("read", "later"));
            assertThat(sendRequest(script, EU, deletion.build()).getFailure().getDetail())
                    .contains("a purge has erased");
            assertThat(sendRequest(script, EU, script.createGet("read"))
                            .getTransaction()
                            .getResults(0)
                            .getVersion())
                    .isPositive();
            script.runForMillis(12_000);
            assertThat(script.sumCounters(EU, "records_expired"))
                    .as("TIMER_DROPPED")
                    .isEqualTo(1);
        });
    }

    private static void moveHeldCustomer() {
        FaultScript.run(script -> {
            LegalHold hold = createHold(script).build();
            assertThat(sendRequest(
                                    script,
                                    EU,
                                    script.customer
                                            .createRequest()
                                            .setPutHold(hold)
                                            .build())
                            .hasPlacement())
                    .isTrue();
            Request erasure = script.customer
                    .createRequest()
                    .setStartMove(StartMove.getDefaultInstance())
                    .build();
            assertThat(sendRequest(script, EU, erasure).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_HOLD_ACTIVE);

            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            for (Request request : List.of(erasure, createPurge(script, US))) {
                assertThat(sendRequest(script, US, request).getFailure().getCode())
                        .as("HOLD_LEFT_BEHIND")
                        .isEqualTo(FailureCode.FAILURE_CODE_HOLD_ACTIVE);
            }
            Request listing = script.customer
                    .createRequest()
                    .setListHolds(Empty.getDefaultInstance())
                    .build();
            assertThat(sendRequest(script, US, listing).getHoldList().getHoldsList())
                    .containsExactly(hold);
            assertThat(sendRequest(
                                    script,
                                    US,
                                    script.customer
                                            .createRequest()
                                            .setRemoveHold(hold)
                                            .build())
                            .hasPlacement())
                    .isTrue();
            assertThat(script.call(US, erasure).hasMove()).isTrue();
        });
    }

    private static void holdMovingCustomer() {
        FaultScript.run(script -> {
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            int attempt = script.startMove(EU, US);
            Request hold = script.customer
                    .createRequest()
                    .setPutHold(createHold(script).setBlocksMove(true))
                    .build();
            assertThat(sendRequest(script, EU, hold).getFailure().getCode())
                    .as("HELD_MOVE_CONTINUES")
                    .isEqualTo(FailureCode.FAILURE_CODE_MOVE_IN_PROGRESS);
            script.abortMove(EU, attempt);
            assertThat(sendRequest(script, EU, hold).hasPlacement()).isTrue();
            script.healLinks();
            script.waitForMove(attempt, MoveState.MOVE_STATE_ABORTED);
            Request move = script.customer
                    .createRequest()
                    .setStartMove(StartMove.newBuilder().setDestinationJurisdiction("us"))
                    .build();
            assertThat(sendRequest(script, EU, move).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_HOLD_ACTIVE);
        });
    }

    private static void purgeExpiredRecord() {
        FaultScript.run(script -> {
            expireRecordBetweenPasses(script);
            script.waitForMove(startPurge(script), MoveState.MOVE_STATE_DONE);
            assertThat(isStored(script, SECRET)).as("EXPIRED_RECORD_KEPT").isFalse();
        });
    }

    private static void holdCustomerDuringPurge() {
        FaultScript.run(script -> {
            expireRecordBetweenPasses(script);
            int attempt = startPurge(script);
            sendRequest(
                    script,
                    EU,
                    script.customer
                            .createRequest()
                            .setPutHold(createHold(script))
                            .build());
            assertThat(script.getMove(EU, attempt).getState())
                    .as("HELD_PURGE_CONTINUES")
                    .isIn(MoveState.MOVE_STATE_ABORTING, MoveState.MOVE_STATE_ABORTED);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ABORTED);
        });
    }

    /** Leaves an expired record that is not yet deleted, because the sweeper pauses after the pass for an earlier one. */
    private static void expireRecordBetweenPasses(FaultScript script) {
        script.runForMillis(2_000);
        for (String value : List.of("earlier", SECRET.repeat(2))) {
            sendRequest(
                    script,
                    EU,
                    script.createTransaction(
                            script.createOperation(OperationType.OPERATION_TYPE_PUT, "token" + value.length())
                                    .setValue(ByteString.copyFromUtf8(value))
                                    .setTtlSeconds(1)));
            script.runForMillis(150);
        }
        script.runForMillis(900);
        assertThat(script.sumCounters(EU, "records_expired")).isEqualTo(1);
    }

    /** The name carries the customer's marker, so that the residency checks see it. */
    private static LegalHold.Builder createHold(FaultScript script) {
        return LegalHold.newBuilder().setName("case" + Markers.createContentsMarker(script.customer.index()));
    }

    private static Request createPurge(FaultScript script, int jurisdiction) {
        return script.customer
                .createRequest()
                .setStartMove(StartMove.newBuilder()
                        .setDestinationJurisdiction(Scenario.JURISDICTIONS.get(jurisdiction))
                        .setPurge(true))
                .build();
    }

    static int startPurge(FaultScript script) {
        return MoveId.parse(script.call(EU, createPurge(script, EU)).getMove().getMoveId())
                .attempt();
    }

    private static Request addKey(Request request, String idempotencyKey) {
        return request.toBuilder()
                .setIdempotencyKey(ByteString.copyFromUtf8(idempotencyKey))
                .build();
    }

    static boolean isStored(FaultScript script, String text) {
        return script.cluster.nodes.stream()
                .anyMatch(node -> node.getDevice().disk.containsBytes(text.getBytes(StandardCharsets.UTF_8)));
    }

    private static Response sendRequest(FaultScript script, int jurisdiction, Request request) {
        return script.await(script.startUnrecordedCall(jurisdiction, request));
    }
}

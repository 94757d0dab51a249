package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveReference;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.MoveStatus;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A repeated or delayed request takes effect neither twice nor after a later placement command. */
class RetryTest {
    private final KeyedRequests keys = new KeyedRequests(Markers.createContentsMarker(0), () -> 0);

    @Test
    void declinedDebitStaysDeclinedAfterADepositAndAMove() {
        FaultScript.run(script -> {
            Request debit = keys.addKey(
                    script.createTransaction(script.createOperation(OperationType.OPERATION_TYPE_ADD, "balance")
                            .setAmount(-5)
                            .setMin(0)));
            Response first = script.call(EU, debit);
            assertFailure(first, FailureCode.FAILURE_CODE_CONDITION_FAILED);
            script.write(EU, "balance", "10");

            assertThat(script.call(EU, debit).getFailure()).isEqualTo(first.getFailure());
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            assertThat(script.call(US, debit).getFailure()).isEqualTo(first.getFailure());
            assertThat(script.read(US, "balance")).isEqualTo("10");
            Request other = debit.toBuilder()
                    .setTransaction(script.createPut("balance", "0").getTransaction())
                    .build();
            assertFailure(script.call(US, other), FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH);
        });
    }

    @Test
    void refusalsLeaveTheKeyUnused() {
        FaultScript.run(script -> {
            Request rehome = keys.addKey(script.createRehome(1));
            assertFailure(script.call(US, rehome), FailureCode.FAILURE_CODE_WRONG_JURISDICTION);
            cutBorders(script);
            int attempt = script.startMove(EU, US);
            assertFailure(script.call(EU, rehome), FailureCode.FAILURE_CODE_MOVE_IN_PROGRESS);
            abortMove(script, attempt);

            assertThat(script.call(EU, rehome).getPlacement().getHome()).isEqualTo(1);
        });
    }

    @Test
    void repeatedMoveDoesNotRestartAfterAnAbort() {
        FaultScript.run(script -> {
            Request move = keys.addKey(createMove(script, "br"));
            cutBorders(script);
            MoveStatus first = script.call(EU, move).getMove();
            abortMove(script, 1);

            assertThat(script.call(EU, move).getMove()).isEqualTo(first);
            assertThat(getPlacement(script).getAttempt()).isEqualTo(1);
        });
    }

    /** Role {@code operator} may re-home a customer, and must neither confirm nor use up the keys of its writes. */
    @Test
    void keysOfRehomesAreSeparateFromKeysOfWrites() {
        FaultScript.run(script -> {
            Request write = keys.addKey(script.createPut("key", "new"));
            Request rehome = keys.addKey(script.createRehome(1));
            Request rehomeWithUsedKey = rehome.toBuilder()
                    .setIdempotencyKey(write.getIdempotencyKey())
                    .clearIdempotencyKeyDigest()
                    .build();
            Request writeWithUsedKey = write.toBuilder()
                    .setIdempotencyKey(rehome.getIdempotencyKey())
                    .build();
            Response first = script.call(EU, write);

            assertThat(List.of(rehomeWithUsedKey, rehome))
                    .allMatch(request ->
                            script.await(script.startUnrecordedCall(request)).hasPlacement());
            assertThat(script.call(EU, writeWithUsedKey)).matches(Response::hasTransaction);
            assertThat(script.call(EU, write).getTransaction()).isEqualTo(first.getTransaction());
        });
    }

    @Test
    void repeatedMoveReturnsTheFirstResultWhereverTheCustomerIs() {
        FaultScript.run(script -> {
            Request move = keys.addKey(createMove(script, "br"));
            Request other = move.toBuilder()
                    .setStartMove(createMove(script, "us").getStartMove())
                    .build();
            MoveStatus first = script.call(EU, move).getMove();
            script.waitForMove(1, MoveState.MOVE_STATE_DONE);

            assertThat(script.call(EU, move).getMove()).isEqualTo(first);
            assertThat(script.call(BR, move).getMove()).isEqualTo(first);
            assertFailure(script.call(EU, other), FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH);
            assertFailure(
                    script.call(EU, keys.addKey(createMove(script, "br"))),
                    FailureCode.FAILURE_CODE_WRONG_JURISDICTION);
            script.waitForMove(script.startMove(BR, US), MoveState.MOVE_STATE_DONE);
            assertThat(script.call(US, move).getMove()).isEqualTo(first);
            script.waitForMove(script.startMove(US, EU), MoveState.MOVE_STATE_DONE);
            assertThat(script.call(EU, move).getMove()).isEqualTo(first);
            assertFailure(script.call(EU, other), FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH);
            assertThat(getPlacement(script).getAttempt()).isEqualTo(3);
        });
    }

    @Test
    void repeatedCreationReturnsTheFirstResultWhereverTheCustomerIs() {
        FaultScript.runWithoutCustomer(script -> {
            // A creation goes to the issuer without a residence check, so its id and key have no markers here.
            KeyedRequests creationKeys = new KeyedRequests("creation", () -> 0);
            CreateCustomer.Builder command =
                    CreateCustomer.newBuilder().setCustomerId("eu:id").setHome(1);
            Request creation = creationKeys.addKey(
                    script.customer.createRequest().setCreateCustomer(command).build());
            Request other =
                    creation.toBuilder().setCreateCustomer(command.setHome(2)).build();
            Response first = script.call(EU, creation);
            assertThat(first.getPlacement().getHome()).isEqualTo(1);
            script.call(EU, script.createRehome(2));

            for (int[] route : new int[][] {{EU, US}, {US, EU}, {EU, BR}}) {
                script.waitForMove(script.startMove(route[0], route[1]), MoveState.MOVE_STATE_DONE);
                assertThat(script.call(EU, creation).getPlacement()).isEqualTo(first.getPlacement());
                assertFailure(script.call(EU, other), FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH);
                assertFailure(script.call(EU, creationKeys.addKey(creation)), FailureCode.FAILURE_CODE_CUSTOMER_EXISTS);
            }
        });
    }

    @Test
    void formerJurisdictionReturnsItsMoveOnlyToARepeat() {
        FaultScript.run(script -> {
            Request move = createMove(script, "us");
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            assertThat(script.call(EU, move).getMove().getState()).isEqualTo(MoveState.MOVE_STATE_DONE);

            script.waitForMove(script.startMove(US, BR), MoveState.MOVE_STATE_DONE);
            assertFailure(script.call(EU, addExpectedEpoch(move, 3)), FailureCode.FAILURE_CODE_WRONG_JURISDICTION);
            assertFailure(script.call(EU, move), FailureCode.FAILURE_CODE_WRONG_JURISDICTION);
            assertThat(script.call(EU, addExpectedEpoch(move, 1)).getMove().getState())
                    .isEqualTo(MoveState.MOVE_STATE_DONE);
        });
    }

    /** The key has the customer's marker, so the residency check fails the script if the issuer receives it. */
    @Test
    void repeatedCreationWithholdsItsKeyFromTheIssuerAfterAMove() {
        FaultScript.runWithoutCustomer(script -> {
            Request creation = keys.addKey(script.createCustomer(0));
            Response first = script.call(EU, creation);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            assertThat(script.call(EU, creation).getPlacement()).isEqualTo(first.getPlacement());
        });
    }

    @Test
    void moveWithAnEpochFromBeforeTheDepartureIsNoRepeat() {
        FaultScript.run(script -> {
            script.call(EU, script.createRehome(1));
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            Request move = createMove(script, "us");

            assertFailure(script.call(EU, addExpectedEpoch(move, 1)), FailureCode.FAILURE_CODE_WRONG_JURISDICTION);
            assertThat(script.call(EU, addExpectedEpoch(move, 2)).getMove().getState())
                    .isEqualTo(MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void moveIsNoRepeatAfterTheCustomerHasReturnedToItsDestination() {
        FaultScript.run(script -> {
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            script.waitForMove(script.startMove(US, BR), MoveState.MOVE_STATE_DONE);
            script.waitForMove(script.startMove(BR, US), MoveState.MOVE_STATE_DONE);

            assertFailure(script.call(EU, createMove(script, "us")), FailureCode.FAILURE_CODE_WRONG_JURISDICTION);
        });
    }

    @Test
    void moveIsNoRepeatAfterAnErasureAtItsDestination() {
        FaultScript.run(script -> {
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            assertThat(script.call(US, createMove(script, "")).hasMove()).isTrue();

            assertFailure(script.call(EU, createMove(script, "us")), FailureCode.FAILURE_CODE_WRONG_JURISDICTION);
        });
    }

    @Test
    void repeatedErasureReturnsTheFirstResult() {
        FaultScript.run(script -> {
            Request erasure = keys.addKey(createMove(script, ""));
            MoveStatus first = script.call(EU, erasure).getMove();
            script.waitForMove(1, MoveState.MOVE_STATE_DONE);

            assertThat(first.getState()).isEqualTo(MoveState.MOVE_STATE_ERASING);
            assertThat(script.call(EU, erasure).getMove()).isEqualTo(first);
        });
    }

    /** The digest of a key differs between a request that names the customer by id and one that names it by digest. */
    @Test
    void erasureThatIsRepeatedWithAnotherKeyDigestIsNotDenied() {
        FaultScript.run(script -> {
            Request erasure = keys.addKey(addExpectedEpoch(createMove(script, ""), 1));
            MoveStatus first = script.call(EU, erasure).getMove();
            Request repeat = erasure.toBuilder()
                    .setIdempotencyKeyDigest(keys.addKey(erasure).getIdempotencyKeyDigest())
                    .build();

            assertThat(script.call(EU, repeat).getMove().getMoveId())
                    .isNotEmpty()
                    .isEqualTo(first.getMoveId());
        });
    }

    @Test
    void repeatedRehomeDoesNotUndoALaterOne() {
        FaultScript.run(script -> {
            Request rehome = keys.addKey(script.createRehome(1));
            Response first = script.call(EU, rehome);
            script.call(EU, script.createRehome(2));

            assertThat(script.call(EU, rehome).getPlacement()).isEqualTo(first.getPlacement());
            assertThat(getPlacement(script).getHome()).isEqualTo(2);
        });
    }

    @Test
    void expectedEpochIsOutdatedByAPinAndByAnAbort() {
        FaultScript.run(script -> {
            Rehome.Builder pin = Rehome.newBuilder().setPinned(true).setExpectedEpoch(1);
            Request rehome = script.customer.createRequest().setRehome(pin).build();
            assertThat(script.call(EU, rehome).getPlacement().getEpoch()).isEqualTo(2);
            assertFailure(script.call(EU, rehome), FailureCode.FAILURE_CODE_CONDITION_FAILED);

            Request.Builder move = createMove(script, "us").toBuilder();
            move.getStartMoveBuilder().setExpectedEpoch(2);
            cutBorders(script);
            assertThat(script.call(EU, move.build()).hasMove()).isTrue();
            abortMove(script, 1);
            assertFailure(script.call(EU, move.build()), FailureCode.FAILURE_CODE_CONDITION_FAILED);
            move.getStartMoveBuilder().clearDestinationJurisdiction();
            assertFailure(script.call(EU, move.build()), FailureCode.FAILURE_CODE_CONDITION_FAILED);
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void commandThatWaitedBeforeItsCallDoesNotUndoALaterOne() {
        FaultScript.run(script -> {
            long epoch = getPlacement(script).getEpoch();
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            script.waitForMove(script.startMove(US, EU), MoveState.MOVE_STATE_DONE);

            for (Request late :
                    new Request[] {createMove(script, "us"), createMove(script, ""), script.createRehome(1)}) {
                assertFailure(
                        script.call(EU, addExpectedEpoch(late, epoch)), FailureCode.FAILURE_CODE_CONDITION_FAILED);
            }
            Request recent = addExpectedEpoch(
                    script.createRehome(1), getPlacement(script).getEpoch());
            assertThat(script.call(EU, recent).getPlacement().getHome()).isEqualTo(1);
        });
    }

    @Test
    void openCallThatWasCutOffDoesNotUndoALaterCommand() {
        FaultScript.run(script -> {
            SimulatedClient cutOff = script.cluster.listClients(EU).getLast();
            script.cutLinks((from, to) -> from == cutOff.machine);
            CompletableFuture<Response> earlier = script.startCall(cutOff, addExpectedEpoch(script.createRehome(1), 1));
            script.runForMillis(100);
            script.call(EU, script.createRehome(0));
            script.runForMillis(100);
            script.healLinks();

            assertFailure(script.await(earlier), FailureCode.FAILURE_CODE_CONDITION_FAILED);
            assertThat(getPlacement(script).getHome()).isZero();
        });
    }

    private static Request addExpectedEpoch(Request command, long epoch) {
        Request.Builder request = command.toBuilder();
        if (command.hasRehome()) {
            request.getRehomeBuilder().setExpectedEpoch(epoch);
        } else {
            request.getStartMoveBuilder().setExpectedEpoch(epoch);
        }
        return request.build();
    }

    private static Request createMove(FaultScript script, String destination) {
        return script.customer
                .createRequest()
                .setStartMove(StartMove.newBuilder().setDestinationJurisdiction(destination))
                .build();
    }

    private static void cutBorders(FaultScript script) {
        script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
    }

    private static void abortMove(FaultScript script, int attempt) {
        script.call(
                EU,
                script.customer
                        .createRequest()
                        .setAbortMove(MoveReference.newBuilder().setAttempt(attempt))
                        .build());
        script.healLinks();
        script.waitForMove(attempt, MoveState.MOVE_STATE_ABORTED);
    }

    private static Placement getPlacement(FaultScript script) {
        return script.cluster
                .monitor
                .getTracker(script.customer)
                .getLatestHeader(EU)
                .getPlacement();
    }

    private static void assertFailure(Response response, FailureCode expectedCode) {
        assertThat(response.getResultCase()).isEqualTo(Response.ResultCase.FAILURE);
        assertThat(response.getFailure().getCode()).isEqualTo(expectedCode);
    }
}

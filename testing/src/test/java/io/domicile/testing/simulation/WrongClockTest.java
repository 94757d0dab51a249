package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wall clocks that are wrong by days neither refuse a write nor expire a stored result. */
class WrongClockTest {
    private final KeyedRequests keys = new KeyedRequests(Markers.createContentsMarker(0), () -> 0);

    /** The machines whose clocks are wrong. */
    enum Scope {
        CLIENT,
        LEADER,
        /** The leader and the client, which is the case of an HTTP gateway. */
        REGION,
        JURISDICTION
    }

    @ParameterizedTest
    @CsvSource({"CLIENT,-2", "CLIENT,2", "LEADER,2", "REGION,-2", "JURISDICTION,-2", "JURISDICTION,2"})
    void appliesEachPaymentOnceDuringAndAfterTheFault(Scope scope, int stepDays) {
        FaultScript.run(script -> {
            Request before = keys.addKey(createPayment(script));
            Request during = keys.addKey(createPayment(script));
            assertBalance(script, EU, before, 1);

            stepWallClocks(script, scope, DAYS.toMillis(stepDays));
            assertBalance(script, EU, during, 2);
            assertBalance(script, EU, createPayment(script), 3);
            script.call(EU, script.createRehome(1));
            script.runForMillis(5_000);
            stepWallClocks(script, scope, -DAYS.toMillis(stepDays));

            assertBalance(script, EU, createPayment(script), 4);
            assertBalance(script, EU, before, 1);
            assertBalance(script, EU, during, 2);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            assertBalance(script, US, createPayment(script), 5);
            skipTime(script, HOURS.toMillis(24) - MINUTES.toMillis(1));
            assertBalance(script, US, createPayment(script), 6);
            assertBalance(script, US, before, 1);
            assertBalance(script, US, during, 2);
            Request erasure = script.customer
                    .createRequest()
                    .setStartMove(StartMove.getDefaultInstance())
                    .build();
            assertThat(script.call(US, erasure).getMove().getState()).isEqualTo(MoveState.MOVE_STATE_ERASING);
        });
    }

    /** Region 0 has the wrong clock. It is the leader that records the re-home, or the one that gets the move. */
    @ParameterizedTest
    @CsvSource({"0,1,10000", "0,1,-10000", "1,0,10000", "1,0,-10000", "0,1,900"})
    void delayedMoveDoesNotFollowLaterRehome(int firstHome, int secondHome, long stepMillis) {
        FaultScript.run(script -> {
            long epoch = script.call(EU, script.createRehome(firstHome))
                    .getPlacement()
                    .getEpoch();
            stepWallClocks(script, Scope.LEADER, stepMillis);
            script.getNode(EU, 2).holdDown(true);
            script.runForMillis(1_500);
            assertThat(script.call(EU, script.createRehome(secondHome)).hasPlacement())
                    .isTrue();
            Request.Builder move = script.customer
                    .createRequest()
                    .setStartMove(StartMove.newBuilder()
                            .setDestinationJurisdiction("us")
                            .setExpectedEpoch(epoch));

            Response response = script.call(EU, move.build());

            assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_CONDITION_FAILED);
            move.getStartMoveBuilder().setExpectedEpoch(response.getFailure().getHintEpoch());
            assertThat(script.call(EU, move.build()).hasMove()).isTrue();
        });
    }

    @Test
    void storedResultsExpireAfterTheirRetention() {
        FaultScript.run(script -> {
            script.call(EU, keys.addKey(createPayment(script)));
            skipTime(script, HOURS.toMillis(27));
            script.write(EU, "key", "new");

            Request other = script.createPut("key", "newer").toBuilder()
                    .setIdempotencyKey(keys.listRetained(_ -> true).getFirst().getIdempotencyKey())
                    .build();
            // The history has no notion of expiry, so this call is not recorded.
            CompletableFuture<Response> response = new CompletableFuture<>();
            script.cluster.listClients(EU).getFirst().submit(other, null, response::complete);
            assertThat(script.await(response).hasTransaction()).isTrue();
        });
    }

    @Test
    void timeAbroadCountsOnce() {
        FaultScript.run(script -> {
            Request payment = keys.addKey(createPayment(script));
            assertBalance(script, EU, payment, 1);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            script.write(US, "key", "new");
            skipTime(script, HOURS.toMillis(20));
            script.waitForMove(script.startMove(US, EU), MoveState.MOVE_STATE_DONE);
            script.write(EU, "key", "newer");

            assertBalance(script, EU, payment, 1);
        });
    }

    @Test
    void attemptThatOutlivesItsResultIsRefusedAlthoughTheWallClockFitsIt() {
        FaultScript.run(script -> {
            Request.Builder attempt =
                    script.createPut("key", "first").toBuilder().setRequestId(createRequestId(script));
            Response first = askLeader(script, attempt.build());
            assertThat(first.hasTransaction()).isTrue();
            skipTime(script, MINUTES.toMillis(3));
            stepWallClocks(script, Scope.JURISDICTION, -MINUTES.toMillis(3));
            script.write(EU, "key", "second");

            for (long clockReading : List.of(0L, first.getClockReading())) {
                Response late =
                        askLeader(script, attempt.setClockReading(clockReading).build());
                assertThat(late.getFailure().getNeedsClockReading()).isTrue();
            }
            assertThat(script.read(EU, "key")).isEqualTo("second");
        });
    }

    @Test
    void suspendedClientDoesNotRepeatAWriteWhoseResultHasExpired() {
        FaultScript.run(script -> {
            SimulatedClient suspended = script.cluster.listClients(EU).getLast();
            script.await(script.startCall(suspended, script.createPut("key", "new")));
            script.cutLinks((from, to) -> to == suspended.machine);
            CompletableFuture<Response> payment = script.startCall(suspended, createPayment(script));
            script.runForMillis(2_600);
            long monotonicNanos = suspended.machine.clock.getMonotonicNanos();
            suspended.machine.pause();
            skipTime(script, MINUTES.toMillis(3));
            assertBalance(script, EU, createPayment(script), 2);
            suspended.machine.clock.rewindMonotonicClock(monotonicNanos);
            suspended.machine.resume();
            script.healLinks();

            assertThat(script.await(payment).hasFailure()).isTrue();
            assertThat(script.read(EU, "balance")).isEqualTo("2");
        });
    }

    @ParameterizedTest
    @CsvSource({"180,false,false", "180,true,false", "180,false,true", "90,false,false"})
    void clientSuspendedWithBothClocksAppliesPaymentOnce(
            int suspensionSeconds, boolean storesOldRequestId, boolean movesAndReturns) {
        FaultScript.run(script -> {
            SimulatedClient suspended = script.cluster.listClients(EU).getLast();
            SimulatedClock clock = suspended.machine.clock;
            script.await(script.startCall(suspended, script.createPut("key", "new")));
            script.cutLinks((from, to) -> to == suspended.machine);
            CompletableFuture<Response> payment = script.startCall(suspended, createPayment(script));
            script.runForMillis(2_600);
            long monotonicNanos = clock.getMonotonicNanos();
            long wallMillis = clock.getWallMillis();
            suspended.machine.pause();
            skipTime(script, SECONDS.toMillis(suspensionSeconds));
            assertBalance(script, EU, keys.addKey(createPayment(script)), 2);
            if (storesOldRequestId) {
                // Another call of the resumed machine arrives first, and its failure is stored.
                Request.Builder other = script
                        .createTransaction(script.createOperation(OperationType.OPERATION_TYPE_PUT, "key")
                                .setIfAbsent(true))
                        .toBuilder()
                        .setAfterUnknownOutcome(true)
                        .setRequestId(RequestId.newBuilder().setCreatedAtMillis(wallMillis));
                other.setClockReading(askLeader(script, other.build()).getClockReading());
                assertThat(askLeader(script, other.build()).getFailure().getFenced())
                        .isTrue();
            }
            if (movesAndReturns) {
                script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
                script.waitForMove(script.startMove(US, EU), MoveState.MOVE_STATE_DONE);
            }
            clock.rewindMonotonicClock(monotonicNanos);
            clock.stepWallClock(wallMillis - clock.getWallMillis());
            suspended.machine.resume();
            script.healLinks();

            Response response = script.await(payment);

            assertThat(script.read(EU, "balance")).isEqualTo("2");
            assertThat(response.hasTransaction())
                    .isEqualTo(SECONDS.toMillis(suspensionSeconds) < Limits.REQUEST_ID_RETENTION_MILLIS);
        });
    }

    /** A client whose clock was a day ahead must not make the retries of the others fail for good. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void retryRunsBehindANewerRequestId(int earlierClockErrorDays) {
        FaultScript.run(script -> {
            stepWallClocks(script, Scope.CLIENT, DAYS.toMillis(earlierClockErrorDays));
            script.write(EU, "key", "earlier");
            stepWallClocks(script, Scope.CLIENT, -DAYS.toMillis(earlierClockErrorDays));
            skipTime(script, DAYS.toMillis(2));
            SimulatedClient retrying = script.cluster.listClients(EU).getLast();
            script.await(script.startCall(retrying, script.createPut("key", "new")));
            script.cutLinks((from, to) -> from == retrying.machine);
            CompletableFuture<Response> payment = script.startCall(retrying, createPayment(script));
            script.runForMillis(2_600);
            assertBalance(script, EU, createPayment(script), 1);

            script.healLinks();

            assertThat(script.await(payment).hasTransaction()).isTrue();
            assertThat(script.read(EU, "balance")).isEqualTo("2");
        });
    }

    private static void stepWallClocks(FaultScript script, Scope scope, long stepMillis) {
        Machine client = script.cluster.listClients(EU).getFirst().machine;
        Machine leader = script.getNode(EU, 0).machine;
        List<Machine> machines = switch (scope) {
            case CLIENT -> List.of(client);
            case LEADER -> List.of(leader);
            case REGION -> List.of(client, leader);
            case JURISDICTION -> script.cluster.listMachines(EU);
        };
        machines.forEach(machine -> machine.clock.stepWallClock(stepMillis));
    }

    private static void skipTime(FaultScript script, long millis) {
        script.cluster.machines.forEach(machine -> machine.clock.skipTime(millis));
        script.runForMillis(500);
        script.waitUntilSettled();
    }

    private static Request createPayment(FaultScript script) {
        return script.createTransaction(script.createOperation(OperationType.OPERATION_TYPE_ADD, "balance")
                .setAmount(1));
    }

    private static RequestId.Builder createRequestId(FaultScript script) {
        return RequestId.newBuilder()
                .setCreatedAtMillis(script.getNode(EU, 0).machine.clock.getWallMillis() + 1_000);
    }

    private static Response askLeader(FaultScript script, Request request) {
        return script.await(script.askNode(script.getNode(EU, 0), request));
    }

    private static void assertBalance(FaultScript script, int jurisdiction, Request payment, int expectedBalance) {
        assertThat(script.call(jurisdiction, payment).getTransaction().getResultsList())
                .extracting(result -> result.getValue().toStringUtf8())
                .containsExactly(Integer.toString(expectedBalance));
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.TransferScript.DECIDE;
import static io.domicile.testing.simulation.TransferScript.RESOLVE;
import static io.domicile.testing.simulation.TransferScript.createAdd;
import static io.domicile.testing.simulation.TransferScript.createMove;
import static io.domicile.testing.simulation.TransferScript.createRead;
import static io.domicile.testing.simulation.TransferScript.startPayment;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.internal.TransactionCoordinator.Outcome;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.Decide;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Inquire;
import io.domicile.protocol.wire.Intent;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionControl;
import io.domicile.protocol.wire.TransactionPart;
import io.domicile.protocol.wire.TransactionResult;
import io.domicile.testing.simulation.PlantedBug.Edit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The races of transactions across customers, each with the planted bugs that it reveals. */
enum TransactionRace {
    CLIENT_DIES_BEFORE_DECIDE(
            TransactionRace::killClientBeforeDecide,
            new Edit("core.transaction.Works", "work.clearFenceBallot();", "")),
    WRITE_FOLLOWS_ABORT(
            TransactionRace::writeAfterAbort,
            new Edit("core.transaction.ControlEvaluator", "header.setVersion(header.getVersion() + 1);", "")),
    CLIENT_DIES_AFTER_DECIDE(
            TransactionRace::killClientAfterDecide,
            new Edit("core.command.CommandAdmission", "customer.isLockedForReads()", "false"),
            new Edit("core.command.CommandAdmission", "contains(commandMask, LOCKED_FOR_WRITES)", "false")),
    DECIDE_ARRIVES_AFTER_DEPARTURE_AND_RETURN(
            TransactionRace::decideAfterReturn,
            new Edit("core.transaction.ControlEvaluator", ".setFenceBallot(fenceBallot)", "")),
    DECIDE_ARRIVES_AFTER_REMOVAL_OF_FENCE(
            TransactionRace::decideAfterRemovalOfFence,
            new Edit(
                    "core.transaction.Works",
                    "getFenceBallot(), header.getCommitTime() - FENCE_HORIZON_MICROS)",
                    "getFenceBallot(), 0)")),
    DECIDER_IS_ERASED_BEFORE_RESOLVE(
            transfers -> removeDecider(transfers, ""),
            new Edit("core.command.CommandAdmission", "!customer.tryDrainTransactions()", "false")),
    DECIDER_MOVES_BEFORE_RESOLVE(
            transfers -> removeDecider(transfers, "us"),
            new Edit("core.move.Transfer", "!customer.tryDrainTransactions()", "false")),
    TAKEOVER_DISCARDS_DECISION_THAT_INQUIRY_SAW(
            TransactionRace::discardDecision,
            new Edit(
                    "core.transaction.ControlEvaluator",
                    "evaluation.addResponse(createResult(decisionTime))",
                    "evaluation.getChange().getLength() == 0 ? evaluation.reply(createResult(decisionTime))"
                            + " : evaluation.addResponse(createResult(decisionTime))")),
    PAYER_IS_UNAVAILABLE_DURING_CLEANUP(
            TransactionRace::delayResolve, new Edit("core.transaction.WorkAgent", "error == null", "true")),
    KEY_IS_REPEATED_AFTER_MOVES(
            TransactionRace::repeatKeyAfterMoves,
            new Edit(
                    "client.internal.CoordinatedTransaction",
                    "consultKey(failure);",
                    "reportFailure(reply, failure);")),
    KEY_KEEPS_FAILURE_AND_DETECTS_MISMATCH(
            TransactionRace::repeatFailedKey,
            new Edit("core.result.CommandMatcher", "request.hasPart() ? Slice", "false ? Slice")),
    PAYMENTS_RUN_IN_OPPOSITE_DIRECTIONS(
            TransactionRace::payInBothDirections,
            new Edit("core.transaction.PartExecutor", "|| part.getPrepare().getTakesOnlyLock()", "|| true")),
    LEADER_GETS_INTENT_AND_DECISION_BY_MERGE(TransactionRace::mergeOpenTransaction);

    private static final int BLOCKED_MILLIS = 800;

    final List<Edit> plantedBugs;
    private final Consumer<TransferScript> steps;

    TransactionRace(Consumer<TransferScript> steps, Edit... plantedBugs) {
        this.steps = steps;
        this.plantedBugs = List.of(plantedBugs);
    }

    void runScript() {
        TransferScript.run(FaultScript.createCheckpointingSettings(), steps);
    }

    private static void killClientBeforeDecide(TransferScript transfers) {
        transfers.payUntil(DECIDE, "pay-1");
        transfers.coordinator.kill();
        long startMillis = transfers.script.getNowMillis();
        transfers.assertPaid(0);
        assertThat(transfers.script.getNowMillis() - startMillis).isLessThan(BLOCKED_MILLIS);

        var repeat = startPayment(transfers.startCoordinator(EU), transfers.payer, transfers.payee, 10, "pay-1");
        assertThat(transfers.await(repeat).results()).hasSize(2);
        transfers.assertPaid(10);
        assertNoWorkRemains(transfers);
    }

    private static void writeAfterAbort(TransferScript transfers) {
        transfers.payUntil(DECIDE, "");
        long intentVersion = transfers.getHeader(transfers.payer).getVersion() + 1;
        transfers.coordinator.kill();

        Response write = transfers.call(EU, transfers.payer, createAdd(transfers.payer, 0));
        assertThat(write.getTransaction().getVersion()).isGreaterThan(intentVersion);
    }

    private static void killClientAfterDecide(TransferScript transfers) {
        transfers.setAgentsPaused(true);
        transfers.await(transfers.payUntil(RESOLVE, ""));
        transfers.coordinator.kill();
        Customer payer = transfers.payer;
        List<CompletableFuture<Response>> calls = Stream.of(
                        createRead(payer),
                        createAdd(payer, 0),
                        payer.createRequest().setRehome(Rehome.newBuilder().setHome(1)))
                .map(request -> transfers.startCall(EU, payer, request))
                .toList();
        transfers.script.runForMillis(BLOCKED_MILLIS);
        assertThat(calls).noneMatch(CompletableFuture::isDone);

        transfers.setAgentsPaused(false);
        assertThat(calls).noneMatch(call -> transfers.await(call).hasFailure());
        transfers.assertPaid(10);
        assertNoWorkRemains(transfers);
    }

    /** The inquiry finds a tombstone. */
    private static void decideAfterReturn(TransferScript transfers) {
        FaultScript script = transfers.script;
        transfers.setAgentsPaused(true);
        var payment = transfers.payUntil(DECIDE, "");
        script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_ERASING);
        transfers.setAgentsPaused(false);
        transfers.assertPaid(0);
        script.waitForMove(script.startMove(US, EU), MoveState.MOVE_STATE_ERASING);

        transfers.releaseSteps();
        assertThat(transfers.await(payment).failure()).isNull();
        transfers.assertPaid(10);
        assertThat(script.sumCounters(EU, "transactions_fenced")).isPositive();
    }

    private static void decideAfterRemovalOfFence(TransferScript transfers) {
        transfers.payUntil(DECIDE, "");
        Intent intent = transfers.getHeader(transfers.payer).getWork().getIntent();
        transfers.coordinator.kill();
        assertNoWorkRemains(transfers);

        TransactionPart.Builder part = TransactionPart.newBuilder()
                .setId(intent.getTransactionId())
                .setDecide(Decide.newBuilder().setBallot(intent.getPrepareTime()));
        Response response = transfers.await(transfers.script.startUnrecordedCall(
                createAdd(transfers.payee, 10).setPart(part).build()));
        assertThat(response.getFailure().hasConflict()).isTrue();
        transfers.assertPaid(0);
    }

    private static void removeDecider(TransferScript transfers, String destination) {
        transfers.setAgentsPaused(true);
        transfers.await(transfers.payUntil(RESOLVE, ""));
        transfers.startCall(EU, transfers.payee, createMove(transfers.payee, destination));
        transfers.script.runForMillis(BLOCKED_MILLIS);
        transfers.setAgentsPaused(false);

        transfers.script.waitUntil(() -> !Customers.isResident(transfers.getHeader(transfers.payee)));
        assertThat(transfers.readBalance(transfers.payer)).isEqualTo(90);
    }

    /** The decider's leader reaches only the client, which repeats the inquiry of the payer's node. */
    private static void discardDecision(TransferScript transfers) {
        FaultScript script = transfers.script;
        transfers.payUntil(DECIDE, "");
        Intent intent = transfers.getHeader(transfers.payer).getWork().getIntent();
        SimulatedNode leader = script.getNode(EU, 0);
        script.cutLinks((from, to) -> from == leader.machine && !to.hostsClient);
        transfers.releaseSteps();
        script.waitUntil(() -> script.getCounter(leader, "transactions_decided") == 1);
        transfers.coordinator.kill();

        Inquire.Builder inquiry =
                Inquire.newBuilder().setId(intent.getTransactionId()).setPrepareTime(intent.getPrepareTime());
        Response answer = script.await(script.askNode(
                leader,
                Requests.createControl(
                        transfers.payee.digest(),
                        "eu",
                        TransactionControl.newBuilder().setInquire(inquiry))));
        assertThat(answer.getControlResult().getDecisionTime()).isZero();
        transfers.assertPaid(0);
    }

    /** The decider's node cannot reach the payer, whose own node asks only later. */
    private static void delayResolve(TransferScript transfers) {
        FaultScript script = transfers.script;
        transfers.call(
                EU,
                transfers.payer,
                transfers.payer.createRequest().setRehome(Rehome.newBuilder().setHome(1)));
        script.getNode(EU, 1).skipsWorkRounds = true;
        script.getNode(EU, 0).failedWorkRequests = RESOLVE;
        transfers.await(transfers.payUntil(RESOLVE, ""));
        script.runForMillis(2 * BLOCKED_MILLIS);

        script.getNode(EU, 1).skipsWorkRounds = false;
        transfers.assertPaid(10);
    }

    private static void repeatKeyAfterMoves(TransferScript transfers) {
        FaultScript script = transfers.script;
        Outcome<TransactionResult> replay =
                new Outcome<>(List.of(transfers.pay(10, "pay-1").results().getFirst()), null);
        assertThat(transfers.pay(10, "pay-1")).isEqualTo(replay);
        script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
        assertThat(transfers.pay(10, "pay-1")).isEqualTo(replay);
        assertFailure(transfers.pay(10, "pay-2"), FailureCode.FAILURE_CODE_WRONG_JURISDICTION, 1);

        transfers.call(EU, transfers.payer, createMove(transfers.payer, "us"));
        script.waitUntil(
                () -> script.cluster.monitor.getTracker(transfers.payer).getOwner() == US);
        SimulatedCoordinator abroad = transfers.startCoordinator(US);
        assertThat(transfers.await(startPayment(abroad, transfers.payer, transfers.payee, 10, "pay-1")))
                .isEqualTo(replay);
        assertThat(transfers
                        .await(startPayment(abroad, transfers.payer, transfers.payee, 10, "pay-2"))
                        .results())
                .hasSize(2);
        transfers.assertPaid(20);
    }

    private static void repeatFailedKey(TransferScript transfers) {
        assertFailure(transfers.pay(-10, "refund"), FailureCode.FAILURE_CODE_CONDITION_FAILED, 1);
        transfers.pay(10, "pay-1");
        assertFailure(transfers.pay(-10, "refund"), FailureCode.FAILURE_CODE_CONDITION_FAILED, 1);
        assertFailure(transfers.pay(91, ""), FailureCode.FAILURE_CODE_CONDITION_FAILED, 0);

        Customer otherPayee = transfers.script.neighbors.getFirst();
        assertFailure(
                transfers.await(startPayment(transfers.coordinator, transfers.payer, otherPayee, 10, "pay-1")),
                FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH,
                0);
        transfers.assertPaid(10);
    }

    /** No lock may time out, which is how a deadlock would end. */
    private static void payInBothDirections(TransferScript transfers) {
        transfers.pay(50, "");
        List<CompletableFuture<Outcome<TransactionResult>>> payments = new ArrayList<>();
        for (int count = 0; count < 5; count++) {
            payments.add(startPayment(transfers.coordinator, transfers.payer, transfers.payee, 2, ""));
            payments.add(startPayment(transfers.coordinator, transfers.payee, transfers.payer, 1, ""));
        }
        assertThat(payments).allMatch(payment -> transfers.await(payment).failure() == null);
        assertThat(transfers.script.sumCounters(EU, "transaction_inquiries")).isZero();
        assertThat(transfers.script.sumCounters(EU, "transaction_conflicts")).isPositive();
        transfers.assertPaid(55);
    }

    private static void mergeOpenTransaction(TransferScript transfers) {
        transfers.setAgentsPaused(true);
        transfers.await(transfers.payUntil(RESOLVE, "pay-1"));
        for (Customer customer : List.of(transfers.payee, transfers.script.neighbors.getFirst())) {
            IntStream.range(0, 20).forEach(_ -> transfers.call(EU, customer, createAdd(customer, 0)));
        }
        transfers.script.runForMillis(3_000);
        transfers.script.cluster.listNodes(EU).forEach(each -> each.crash(true));
        transfers.script.waitUntilSettled();
        SimulatedNode node = transfers.script.getNode(EU, 0);
        node.holdDown(true);
        node.replaceDevice(true);
        node.release();
        transfers.script.waitUntilSettled();
        assertThat(transfers.script.getCounter(node, "customers_copied")).isGreaterThanOrEqualTo(3);

        transfers.setAgentsPaused(false);
        assertThat(transfers.pay(10, "pay-1"))
                .matches(replay -> replay.failure() == null && replay.results().size() == 1);
        transfers.assertPaid(10);
        assertNoWorkRemains(transfers);
    }

    private static void assertFailure(Outcome<TransactionResult> outcome, FailureCode code, int partIndex) {
        assertThat(outcome.failure())
                .isNotNull()
                .extracting(Failure::getCode, Failure::getPartIndex)
                .containsExactly(code, partIndex);
    }

    private static void assertNoWorkRemains(TransferScript transfers) {
        transfers.script.runForMillis(10_000);
        assertThat(List.of(transfers.payer, transfers.payee))
                .noneMatch(customer -> transfers.getHeader(customer).hasWork());
    }
}

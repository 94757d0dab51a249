package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.InventoryQuery;
import io.domicile.protocol.wire.MoveReference;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import io.domicile.testing.KnownBugException;
import io.domicile.testing.simulation.PlantedBug.Edit;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replaced leader whose clocks stood still has a valid lease, on which no definite refusal of a command may rest. */
class StoppedClockTest {
    private static final List<Edit> CONFIRMATION_BUGS = List.of(
            new Edit(
                    "core.state.Proposals",
                    "nextConfirmation = new Confirmation();",
                    "return queue.getLast().confirmation = new Confirmation();"),
            new Edit("core.routing.Router", "task.confirmation.isCommitted() &&", ""));

    @Test
    void formerHomeDeclinesNoCommand() {
        FaultScript.run(script -> {
            SimulatedNode former = script.getNode(EU, 0);
            Runnable resume = suspendNode(script, former);
            script.write(EU, "balance", "100");
            script.write(EU, "key", "1");
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            int attempt = script.startMove(EU, US);
            resume.run();

            assertNoDefiniteRefusal(
                    script,
                    former,
                    createDebit(script),
                    script.createPut("other", "value").toBuilder()
                            .mergeTransaction(script.createGet("key").getTransaction())
                            .setMaxReadBytes(1),
                    script.customer
                            .createRequest()
                            .setAbortMove(MoveReference.newBuilder().setAttempt(attempt)));
        });
    }

    /** The acknowledgements of the writes in flight predate the suspension, and the node reads them after the command. */
    @Test
    void commitOfEarlierWritesConfirmsNoRefusal() {
        FaultScript.run(script -> {
            SimulatedNode former = script.getNode(EU, 0);
            List<CompletableFuture<Response>> writes = startBusyWrites(script, former, "earlier");
            script.runForMillis(1);
            Runnable resume = stopClocks(former.machine);
            CompletableFuture<Response> debit = script.askNodeWithNewId(former, createDebit(script));
            script.runForMillis(50);
            isolateNode(script, former.machine);
            script.write(EU, "balance", "100");
            resume.run();

            assertThat(writes).map(script::await).allMatch(Response::hasTransaction);
            assertThat(script.await(debit)).as("answer to a covered debit").matches(StoppedClockTest::isIndefinite);
        });
    }

    @ParameterizedTest
    @FieldSource("CONFIRMATION_BUGS")
    void findsPlantedBugInConfirmationByCommit(Edit bug, @TempDir Path workDirectory) throws Exception {
        assertThatThrownBy(MutatedProduct.loadTestMethod(
                        getClass(), "commitOfEarlierWritesConfirmsNoRefusal", workDirectory, bug))
                .hasMessageContainingAll("answer to a covered debit", "FAILURE_CODE_CONDITION_FAILED");
    }

    @Test
    void commitOfLaterWriteConfirmsRefusal() {
        FaultScript.run(script -> {
            SimulatedNode leader = script.getNode(EU, 0);
            // The later writes make the debit's id an old one, which needs a clock reading.
            long clockReading = script.await(script.askNode(
                            leader,
                            createDebit(script)
                                    .setRequestId(RequestId.newBuilder().setCreatedAtMillis(1))
                                    .build()))
                    .getClockReading();
            startBusyWrites(script, leader, "earlier");
            CompletableFuture<Response> debit =
                    script.askNodeWithNewId(leader, createDebit(script).setClockReading(clockReading));
            startBusyWrites(script, leader, "later");

            assertThat(script.await(debit).getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_CONDITION_FAILED);
            assertThat(script.getCounter(leader, "confirmations_by_commit")).isEqualTo(1);
        });
    }

    @Test
    @ExpectedToFail(
            value = "The lease of a node whose clocks stood still outlasts its successor's election",
            withExceptions = KnownBugException.class)
    void formerHomeServesNoStaleRead() {
        FaultScript.run(script -> {
            SimulatedNode former = script.getNode(EU, 0);
            Runnable resume = suspendNode(script, former);
            script.write(EU, "key", "new");
            resume.run();

            try {
                Response read = script.await(script.askNode(former, script.createGet("key")));
                assertThat(read.getTransaction().getResultsList())
                        .map(result -> result.getValue().toStringUtf8())
                        .doesNotContain("old");
            } catch (InvariantViolation violation) {
                // The simulator's check of leases sees the answer first.
                KnownBugException.throwIf(
                        violation.getMessage().contains("answers a read in term"), violation.getMessage());
                throw violation;
            }
        });
    }

    @Test
    void formerLeaderDoesNotDenyANewCustomer() {
        FaultScript.runWithoutCustomer(script -> {
            SimulatedNode former = script.getNode(EU, script.customer.digest().getInitialHome());
            Runnable resume = suspendNode(script, former);
            assertThat(script.call(EU, script.createCustomer(0)).hasPlacement()).isTrue();
            resume.run();

            assertNoDefiniteRefusal(
                    script,
                    former,
                    script.customer.createRequest().setProbe(Empty.getDefaultInstance()),
                    script.customer.createRequest().setStartMove(StartMove.getDefaultInstance()),
                    script.createRehome(1).toBuilder(),
                    script.createPut("key", "value").toBuilder());
        });
    }

    @Test
    void refusalAbroadWaitsForAQuorumOnlyIfItEndsAWrite() {
        FaultScript.run(script -> {
            script.runForMillis(3_000);
            long initialWaitCount = script.sumCounters(US, "quorum_waits");

            assertThat(script.call(US, script.createGet("key")).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_WRONG_JURISDICTION);
            assertThat(script.sumCounters(US, "quorum_waits")).isEqualTo(initialWaitCount);
            assertThat(script.call(US, script.createPut("key", "value"))
                            .getFailure()
                            .getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_WRONG_JURISDICTION);
            assertThat(script.sumCounters(US, "quorum_waits")).isEqualTo(initialWaitCount + 1);
        });
    }

    @Test
    void formerHomeAnswersNoQuorumLocateFromAbroad() {
        FaultScript.run(script -> {
            SimulatedNode former = script.getNode(EU, script.customer.digest().getInitialHome());
            script.call(EU, script.createRehome(former.machine.region));
            script.runForMillis(200);
            Runnable resume = suspendNode(script, former);
            Response rehome = script.call(EU, script.createRehome((former.machine.region + 1) % 3));
            resume.run();

            Request.Builder locate = script.customer
                    .createRequest()
                    .setLocate(Empty.getDefaultInstance())
                    .setQuorumRead(true);
            assertThat(script.call(US, locate.build()).getPlacement()).isEqualTo(rehome.getPlacement());
            assertThat(rehome.getPlacement().getEpoch()).isEqualTo(3);
        });
    }

    @Test
    void formerLeaderSendsNoInventoryToARecoveryAbroad() {
        FaultScript.run(script -> {
            SimulatedNode former = script.getNode(EU, 0);
            SimulatedNode survivor = script.getNode(EU, 1);
            int requesterId = script.getNode(US, 0).machine.id;
            BorderMessage query = BorderMessage.newBuilder()
                    .setOriginNodeId(requesterId)
                    .setInventoryQuery(InventoryQuery.newBuilder().setQueryId(1))
                    .build();
            suspendNode(script, former).run();

            for (SimulatedNode node : List.of(former, survivor)) {
                SimulatedShard host = node.findShard(0);
                host.execute(() -> host.shard.receiveBorderFrame(requesterId, query.toByteString()));
            }
            script.runForMillis(1_000);

            assertThat(script.cluster.traffic.hasSentInventory(survivor.machine))
                    .isTrue();
            assertThat(script.cluster.traffic.hasSentInventory(former.machine)).isFalse();
        });
    }

    private static Request.Builder createDebit(FaultScript script) {
        return script
                .createTransaction(script.createOperation(OperationType.OPERATION_TYPE_ADD, "balance")
                        .setAmount(-50)
                        .setMin(0))
                .toBuilder();
    }

    /** Starts as many writes as make a group confirm refusals by its next commit. */
    private static List<CompletableFuture<Response>> startBusyWrites(
            FaultScript script, SimulatedNode node, String keyPrefix) {
        return IntStream.range(0, ShardSettings.DEFAULT.getBusyProposalCount())
                .mapToObj(index ->
                        script.askNodeWithNewId(node, script.createPut(keyPrefix + index, "value").toBuilder()))
                .toList();
    }

    /** Cuts {@code node} off from its jurisdiction and stops it. The result resumes it with the clocks that it had. */
    private static Runnable suspendNode(FaultScript script, SimulatedNode node) {
        Runnable resume = stopClocks(node.machine);
        isolateNode(script, node.machine);
        return resume;
    }

    private static void isolateNode(FaultScript script, Machine machine) {
        script.cutLinks((from, to) -> from.jurisdiction == to.jurisdiction && (from == machine || to == machine));
        script.runForMillis(2_000);
    }

    static Runnable stopClocks(Machine machine) {
        long monotonicNanos = machine.clock.getMonotonicNanos();
        long wallMillis = machine.clock.getWallMillis();
        machine.pause();
        return () -> {
            machine.clock.rewindMonotonicClock(monotonicNanos);
            machine.clock.stepWallClock(wallMillis - machine.clock.getWallMillis());
            machine.resume();
        };
    }

    private static boolean isIndefinite(Response response) {
        return response.hasRedirect()
                || (response.getFailure().getCode() == FailureCode.FAILURE_CODE_UNAVAILABLE
                        && !response.getFailure().getNeedsClockReading());
    }

    private static void assertNoDefiniteRefusal(FaultScript script, SimulatedNode node, Request.Builder... requests) {

        List<CompletableFuture<Response>> responses = Stream.of(requests)
                .map(request -> script.askNodeWithNewId(node, request))
                .toList();
        assertThat(responses).map(script::await).allMatch(StoppedClockTest::isIndefinite);
    }
}

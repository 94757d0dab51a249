package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A replaced leader whose clocks stood still has a valid lease, on which no definite refusal of a command may rest. */
class StoppedClockTest {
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
                    script
                            .createTransaction(script.createOperation(OperationType.OPERATION_TYPE_ADD, "balance")
                                    .setAmount(-50)
                                    .setMin(0))
                            .toBuilder(),
                    script.createPut("other", "value").toBuilder()
                            .mergeTransaction(script.createGet("key").getTransaction())
                            .setMaxReadBytes(1),
                    script.customer
                            .createRequest()
                            .setAbortMove(MoveReference.newBuilder().setAttempt(attempt)));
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

    /** Cuts {@code node} off from its jurisdiction and stops it. The result resumes it with the clocks that it had. */
    private static Runnable suspendNode(FaultScript script, SimulatedNode node) {
        Machine machine = node.machine;
        script.cutLinks((from, to) -> from.jurisdiction == to.jurisdiction && (from == machine || to == machine));
        long monotonicNanos = machine.clock.getMonotonicNanos();
        long wallMillis = machine.clock.getWallMillis();
        machine.pause();
        script.runForMillis(2_000);
        return () -> {
            machine.clock.rewindMonotonicClock(monotonicNanos);
            machine.clock.stepWallClock(wallMillis - machine.clock.getWallMillis());
            machine.resume();
        };
    }

    private static void assertNoDefiniteRefusal(FaultScript script, SimulatedNode node, Request.Builder... requests) {
        RequestId id = RequestId.newBuilder()
                .setCreatedAtMillis(node.machine.clock.getWallMillis())
                .build();
        List<CompletableFuture<Response>> responses = Stream.of(requests)
                .map(request -> script.askNode(node, request.setRequestId(id).build()))
                .toList();
        assertThat(responses)
                .map(script::await)
                .allMatch(response -> response.hasRedirect()
                        || response.getFailure().getCode() == FailureCode.FAILURE_CODE_UNAVAILABLE);
    }
}

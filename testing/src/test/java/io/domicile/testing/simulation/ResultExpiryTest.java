package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A stored result lasts for its retention time and then expires, whichever shards measure that time. */
class ResultExpiryTest {
    private final KeyedRequests keys = new KeyedRequests(Markers.createContentsMarker(0), () -> 0);

    /** What replaces the clock of the customer's leader. */
    enum Event {
        NONE,
        REHOME,
        LEADER_RESTART,
        JURISDICTION_RESTART,
        MOVE
    }

    @ParameterizedTest
    @EnumSource
    void keyExpiresAfterItsRetentionAndNotBefore(Event event) {
        FaultScript.run(script -> {
            Request payment = keys.addKey(createPayment(script));
            int jurisdiction = EU;
            assertThat(pay(script, jurisdiction, payment)).isEqualTo(1);
            for (int step = 1; step <= 4; step++) {
                skipHours(script, 8);
                jurisdiction = causeEvent(script, event, jurisdiction, step);
                script.write(jurisdiction, "key", "value");
                assertThat(pay(script, jurisdiction, payment))
                        .as("balance after %d hours", 8 * step)
                        .isEqualTo(step < 4 ? 1 : 2);
            }
        });
    }

    @ParameterizedTest
    @EnumSource
    void keyExpiresWithoutAnotherWrite(Event event) {
        FaultScript.run(script -> {
            Request payment = keys.addKey(createPayment(script));
            assertThat(pay(script, EU, payment)).isEqualTo(1);
            skipHours(script, 27);
            assertThat(pay(script, causeEvent(script, event, EU, 1), payment)).isEqualTo(2);
        });
    }

    @Test
    void successorCountsTimeSinceWriteOfFailedLeader() {
        FaultScript.run(script -> {
            Request payment = keys.addKey(createPayment(script));
            // The successor's own uptime must not count.
            skipHours(script, 100);
            assertThat(pay(script, EU, payment)).isEqualTo(1);
            skipHours(script, 24);
            script.getNode(EU, 0).holdDown(true);
            assertThat(pay(script, EU, payment)).isEqualTo(1);
            script.cluster.machines.forEach(machine -> machine.clock.skipTime(HOURS.toMillis(3)));
            script.runForMillis(3_000);
            assertThat(pay(script, EU, payment)).isEqualTo(2);
        });
    }

    /** {@code eu-1} misses the move and keeps running, so its header holds a reading of a clock that still counts. */
    @Test
    void timeAbroadCountsOnceAfterReconciledDeparture() {
        FaultScript.run(script -> {
            script.runForMillis(300);
            Machine survivor = script.getNode(EU, 0).machine;
            script.cutLinks((from, to) -> from == survivor || to == survivor);
            script.runForMillis(3_000);
            int departure = script.startMove(EU, US);
            script.waitForMove(departure, MoveState.MOVE_STATE_ERASING);
            script.write(US, "key", "abroad");

            List<SimulatedNode> lostNodes = List.of(script.getNode(EU, 1), script.getNode(EU, 2));
            lostNodes.forEach(node -> node.holdDown(true));
            lostNodes.forEach(node -> node.replaceDevice(true));
            Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
            lostNodes.forEach(SimulatedNode::release);
            script.runForMillis(3_000);
            script.healLinks();
            script.recoverJurisdiction(EU, endLoss);

            skipHours(script, 27);
            Request payment = keys.addKey(createPayment(script));
            assertThat(pay(script, US, payment)).isEqualTo(1);
            script.startMove(US, EU);
            script.waitUntil(() -> script.call(EU, script.createGet("key")).hasTransaction());
            script.write(EU, "key", "back");
            assertThat(pay(script, EU, payment)).isEqualTo(1);
        });
    }

    /** Returns the jurisdiction in which the customer resides afterwards. */
    private static int causeEvent(FaultScript script, Event event, int jurisdiction, int step) {
        switch (event) {
            case NONE -> {}
            case REHOME ->
                assertThat(script.call(jurisdiction, script.createRehome(step % 3))
                                .hasPlacement())
                        .isTrue();
            case LEADER_RESTART -> restartNodes(script, List.of(script.getNode(jurisdiction, 0)));
            case JURISDICTION_RESTART -> restartNodes(script, script.cluster.listNodes(jurisdiction));
            case MOVE -> {
                int destination = jurisdiction == EU ? US : EU;
                script.waitForMove(script.startMove(jurisdiction, destination), MoveState.MOVE_STATE_DONE);
                return destination;
            }
        }
        return jurisdiction;
    }

    private static void restartNodes(FaultScript script, List<SimulatedNode> nodes) {
        nodes.forEach(node -> node.holdDown(true));
        nodes.forEach(SimulatedNode::release);
        script.runForMillis(1_000);
        script.waitUntilSettled();
    }

    private static void skipHours(FaultScript script, long hours) {
        // The followers apply the last change before the time passes.
        script.runForMillis(500);
        script.cluster.machines.forEach(machine -> machine.clock.skipTime(HOURS.toMillis(hours)));
        script.runForMillis(500);
        script.waitUntilSettled();
    }

    private static Request createPayment(FaultScript script) {
        return script.createTransaction(script.createOperation(OperationType.OPERATION_TYPE_ADD, "balance")
                .setAmount(1));
    }

    /** Returns the balance in the response. The history has no notion of expiry, so the call is not recorded. */
    private static int pay(FaultScript script, int jurisdiction, Request payment) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        script.cluster.listClients(jurisdiction).getFirst().submit(payment, null, response::complete);
        return Integer.parseInt(
                script.await(response).getTransaction().getResults(0).getValue().toStringUtf8());
    }
}

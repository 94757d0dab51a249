package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.Response;
import org.junit.jupiter.api.Test;

/** Request ids that share a slot share one stored result, and each is still applied at most once. */
class RequestSlotTest {
    @Test
    void delayedAttemptIsRefusedOnceItsSlotIsReused() {
        FaultScript.run(script -> {
            long nowMillis = script.getNode(EU, 0).machine.clock.getWallMillis();
            Request first = createWrite(script, 1, 1, nowMillis);
            Request second = createWrite(script, 2, 1, nowMillis);
            Request otherSlot = createWrite(script, 3, 2, nowMillis);
            assertThat(sendRequest(script, EU, first).hasTransaction()).isTrue();
            long secondVersion =
                    sendRequest(script, EU, second).getTransaction().getVersion();
            assertThat(sendRequest(script, EU, otherSlot).getTransaction().getVersion())
                    .isEqualTo(secondVersion + 1);

            for (int jurisdiction : new int[] {EU, US}) {
                if (jurisdiction == US) {
                    script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
                }
                assertThat(sendRequest(script, jurisdiction, first).getFailure().getCode())
                        .isEqualTo(FailureCode.FAILURE_CODE_INVALID_ARGUMENT);
                assertThat(sendRequest(script, jurisdiction, second)
                                .getTransaction()
                                .getVersion())
                        .isEqualTo(secondVersion);
            }
        });
    }

    private static Request createWrite(FaultScript script, long counter, int slot, long createdAtMillis) {
        return script.createPut("key", "value " + counter).toBuilder()
                .setRequestId(RequestId.newBuilder()
                        .setClientId(7)
                        .setCounter(counter)
                        .setSlot(slot)
                        .setCreatedAtMillis(createdAtMillis))
                .build();
    }

    private static Response sendRequest(FaultScript script, int jurisdiction, Request request) {
        SimulatedNode node = script.getNode(jurisdiction, 0);
        Response response = script.await(script.askNode(node, request));
        return response.getFailure().getNeedsClockReading()
                ? script.await(script.askNode(
                        node,
                        request.toBuilder()
                                .setClockReading(response.getClockReading())
                                .build()))
                : response;
    }
}

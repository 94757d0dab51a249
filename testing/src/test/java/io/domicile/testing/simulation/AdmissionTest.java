package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which requests a shard runs, and in which order. */
class AdmissionTest {
    private static final int VALUE_BYTES = 100_000;

    @Test
    void refusesARequestAtItsDeadlineAlsoWhileItWaits() {
        FaultScript.run(script -> {
            SimulatedNode leader = script.getNode(EU, 0);
            assertThat(sendBatch(script, List.of(script.createGet("key")), 0))
                    .map(response -> response.getFailure().getCode())
                    .containsExactly(FailureCode.FAILURE_CODE_OVERLOADED);

            script.cutLinks((from, _) -> from == leader.machine);
            List<Response> responses = sendBatch(
                    script,
                    List.of(script.createGet("key").toBuilder()
                            .setQuorumRead(true)
                            .build()),
                    30);
            script.runForMillis(100);

            assertThat(responses).singleElement().matches(Response::hasFailure);
            script.healLinks();
        });
    }

    @Test
    void answersOthersBeforeAHotCustomerAndThenServesItsQueue() {
        FaultScript.run(script -> {
            script.write(EU, "large", "v".repeat(VALUE_BYTES));
            Request read = script.createGet("large");
            List<Request> requests = new ArrayList<>(Collections.nCopies(100, read));
            requests.add(read.toBuilder()
                    .setDigestLow(read.getDigestLow() + Long.SIZE)
                    .setCallId(1)
                    .build());

            List<Response> responses = sendBatch(script, requests, Long.MAX_VALUE);
            script.runForMillis(50);

            assertThat(responses.subList(0, 50)).anyMatch(response -> response.getCallId() == 1);
            assertThat(responses).filteredOn(Response::hasTransaction).hasSize(100);
        });
    }

    @Test
    void failsARequestBeyondItsReadLimitWithoutEffect() {
        FaultScript.run(script -> {
            script.write(EU, "large", "v".repeat(VALUE_BYTES));
            Request.Builder write = script.createPut("key", "new").toBuilder()
                    .mergeTransaction(script.createGet("large").getTransaction());
            Request.Builder scan =
                    script.customer.createRequest().setScan(Scan.newBuilder().setLimit(10));

            for (Request.Builder request : List.of(write, scan)) {
                assertThat(script.call(
                                        EU,
                                        request.setMaxReadBytes(VALUE_BYTES / 2).build())
                                .getFailure()
                                .getCode())
                        .isEqualTo(FailureCode.FAILURE_CODE_TOO_LARGE);
            }
            assertThat(script.read(EU, "key")).isEqualTo("old");
            assertThat(script.call(EU, write.setMaxReadBytes(2 * VALUE_BYTES).build())
                            .hasTransaction())
                    .isTrue();
        });
    }

    private static List<Response> sendBatch(FaultScript script, List<Request> requests, long remainingMillis) {
        SimulatedShard shard = script.getNode(EU, 0).findShard(0);
        List<Response> responses = new ArrayList<>();
        shard.execute(() ->
                shard.receiveRequests(requests, view -> view.setRemainingMillis(remainingMillis), responses::add));
        return responses;
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import org.junit.jupiter.api.Test;

/** A stored result answers only the command that has produced it. */
class RequestIdReplayTest {
    @Test
    void rehomeWithIdOfTransactionGetsNoContents() {
        FaultScript.run(script -> {
            SimulatedNode leader = script.getNode(EU, 0);
            long placementVersion = script.await(script.askNodeWithNewId(leader, script.createRehome(1).toBuilder()))
                    .getFailure()
                    .getPlacementVersion();
            Request.Builder transaction = script.createPut("other", "value").toBuilder()
                    .mergeTransaction(script.createGet("key").getTransaction());
            assertThat(script.await(script.askNodeWithNewId(leader, transaction)))
                    .matches(Response::hasTransaction);

            Response answer = script.await(script.askNode(
                    leader,
                    script.createRehome(1).toBuilder()
                            .setRequestId(transaction.getRequestId())
                            .setExpectedPlacementVersion(placementVersion)
                            .build()));

            assertThat(answer.getTransaction().getResultsList()).isEmpty();
            assertThat(answer.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_INVALID_ARGUMENT);
        });
    }

    @Test
    void replaysOnlyTheSameTransaction() {
        FaultScript.run(script -> {
            SimulatedNode leader = script.getNode(EU, 0);
            Request.Builder put = script.createPut("other", "first").toBuilder();
            Response result = script.await(script.askNodeWithNewId(leader, put));
            Request otherPut = script.createPut("other", "second").toBuilder()
                    .setRequestId(put.getRequestId())
                    .build();

            assertThat(script.await(script.askNode(leader, otherPut))
                            .getFailure()
                            .getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_INVALID_ARGUMENT);
            assertThat(script.await(script.askNode(leader, put.build())))
                    .matches(Response::hasTransaction)
                    .extracting(Response::getTransaction)
                    .isEqualTo(result.getTransaction());
        });
    }
}

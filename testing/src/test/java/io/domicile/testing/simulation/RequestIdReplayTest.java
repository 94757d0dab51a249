package io.domicile.testing.simulation;

import static io.domicile.testing.KnownBugException.checkPromise;
import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.testing.KnownBugException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A stored result answers only the command that has produced it. */
class RequestIdReplayTest {
    @Test
    @ExpectedToFail(
            value = "A result without an idempotency key has no fingerprint of its command",
            withExceptions = KnownBugException.class)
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

            checkPromise(() -> assertThat(answer.getTransaction().getResultsList())
                    .as("results in the answer to a re-home")
                    .isEmpty());
        });
    }
}

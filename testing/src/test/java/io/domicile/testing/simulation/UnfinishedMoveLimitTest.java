package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No move finishes while a region is down, and each unfinished one takes memory at its leader. */
class UnfinishedMoveLimitTest {
    private static final int EXPECTED_LIMIT = 256;

    @Test
    void refusesOnlyNewErasuresAtTheLimit() {
        ShardSettings settings =
                ShardSettings.DEFAULT.withBufferBytes(ShardSettings.DEFAULT.checkpointBytes(), 1 << 20);
        FaultScript.runWithNeighbors(EXPECTED_LIMIT + 1, settings, script -> {
            script.getNode(EU, 2).holdDown(true);
            for (Customer customer : script.neighbors.subList(0, EXPECTED_LIMIT)) {
                assertThat(eraseCustomer(script, customer).hasMove()).isTrue();
            }

            Response refusal = eraseCustomer(script, script.neighbors.getLast());

            assertThat(refusal.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_OVERLOADED);
            assertThat(eraseCustomer(script, script.neighbors.getFirst()).hasMove())
                    .isTrue();
            script.write(EU, "key", "new");
        });
    }

    @Test
    void reportsAgeOfOldestUnfinishedErasure() {
        FaultScript.runWithNeighbors(1, ShardSettings.DEFAULT, script -> {
            script.getNode(EU, 2).holdDown(true);
            assertThat(eraseCustomer(script, script.neighbors.getFirst()).hasMove())
                    .isTrue();

            script.runForMillis(5_000);

            assertThat(List.of(script.getNode(EU, 0), script.getNode(EU, 1)))
                    .anyMatch(node -> node.findShard(0).getStatus().getOldestMoveAgeMillis() >= 4_000);
        });
    }

    private static Response eraseCustomer(FaultScript script, Customer customer) {
        return script.await(script.startUnrecordedCall(customer.createRequest()
                .setStartMove(StartMove.getDefaultInstance())
                .build()));
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import org.junit.jupiter.api.Test;

class FullIndexTest {
    @Test
    void refusesOnlyNewCustomersUntilMemoryIsRaised() {
        FaultScript.runWithoutCustomer(script -> {
            restartNodes(script, EU, 0);

            Failure refusal = script.call(EU, script.createCustomer(0)).getFailure();

            assertThat(refusal.getCode()).isEqualTo(FailureCode.FAILURE_CODE_UNAVAILABLE);
            assertThat(refusal.getDetail()).contains("customer index", "memory_mib");

            restartNodes(script, EU, 1 << 20);
            assertThat(script.call(EU, script.createCustomer(0)).hasPlacement()).isTrue();

            restartNodes(script, EU, 1);
            script.write(EU, "key", "new");
        });
    }

    @Test
    void admitsNoArrival() {
        FaultScript.run(script -> {
            restartNodes(script, US, 0);

            int attempt = script.startMove(EU, US);
            script.runForMillis(20_000);

            int owner = script.cluster.monitor.getTracker(script.customer).getOwner();
            assertThat(owner).isEqualTo(EU);
            script.write(EU, "key", "new");

            restartNodes(script, US, 1 << 20);
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    private static void restartNodes(FaultScript script, int jurisdiction, long nativeBytes) {
        for (int region = 0; region < Topology.REGION_COUNT; region++) {
            SimulatedNode node = script.getNode(jurisdiction, region);
            node.storeNativeBytes = nativeBytes;
            node.holdDown(false);
            node.release();
            script.waitUntilSettled();
        }
    }
}

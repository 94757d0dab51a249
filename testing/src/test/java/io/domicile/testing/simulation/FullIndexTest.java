package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import org.junit.jupiter.api.Test;

class FullIndexTest {
    @Test
    void refusesOnlyNewCustomersUntilMemoryIsRaised() {
        FaultScript.runWithoutCustomer(script -> {
            restartNodes(script, 0);

            Failure refusal = script.call(EU, script.createCustomer(0)).getFailure();

            assertThat(refusal.getCode()).isEqualTo(FailureCode.FAILURE_CODE_UNAVAILABLE);
            assertThat(refusal.getDetail()).contains("customer index", "memory_mib");

            restartNodes(script, 1 << 20);
            assertThat(script.call(EU, script.createCustomer(0)).hasPlacement()).isTrue();

            restartNodes(script, 1);
            script.write(EU, "key", "new");
        });
    }

    private static void restartNodes(FaultScript script, long nativeBytes) {
        for (int region = 0; region < Topology.REGION_COUNT; region++) {
            SimulatedNode node = script.getNode(EU, region);
            node.storeNativeBytes = nativeBytes;
            node.holdDown(false);
            node.release();
            script.waitUntilSettled();
        }
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class HungDiskTest {
    /** The records exceed the store's caches. */
    private static final int RECORD_COUNT = 400;

    private static final String VALUE = "v".repeat(4_000);

    @Test
    void leaderWhoseLoadsHangStepsDown() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            for (int index = 0; index < RECORD_COUNT; index++) {
                script.write(EU, "document/" + index, VALUE);
            }
            SimulatedNode leader = script.getNode(EU, 0);
            script.runForMillis(3_000);

            // Only the loads hang, because any write of the simulated node would reveal a stalled log.
            leader.getDevice().disk.hangQueues("load");
            for (int index = 0; index < 8 * RECORD_COUNT; index++) {
                script.askNode(leader, script.createGet("document/" + index % RECORD_COUNT));
            }
            script.runForMillis(4_000);

            assertThat(script.countLedGroups(leader)).isZero();
            assertThat(script.getCounter(leader, "disk_stalls")).isPositive();
            assertThat(script.read(EU, "document/0")).isEqualTo(VALUE);
        });
    }

    @Test
    void leadersStayWhileTheLoadsOfAllReplicasAreSlow() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            for (int index = 0; index < RECORD_COUNT; index++) {
                script.write(EU, "document/" + index, VALUE);
            }
            script.runForMillis(3_000);
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            nodes.forEach(node -> node.getDevice().disk.delayQueues("load", Duration.ofMinutes(1)));

            // Each round reaches the next leader.
            for (int round = 0; round < nodes.size(); round++) {
                for (int index = 0; index < 8 * RECORD_COUNT; index++) {
                    for (SimulatedNode node : nodes) {
                        script.askNode(node, script.createGet("document/" + index % RECORD_COUNT));
                    }
                }
                script.runForMillis(4_000);
            }

            assertThat(nodes.stream().mapToLong(script::countLedGroups).sum())
                    .isEqualTo(script.listGroups(nodes.getFirst()).size());
        });
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The leader's region fails just as another returns, so the next commit needs that one's whole backlog. */
class SecondFailureTest {
    private static final int VALUE_BYTES = 4_000;
    private static final int MISSED_COUNT = 250;
    private static final int TRANSFER_SECONDS = 4;

    @Test
    void newLeaderReadsAndKeepsItsTermWhileItSendsTheBacklog() {
        FaultScript.run(FaultScript.createSettings(VALUE_BYTES), script -> {
            SimulatedNode survivor = script.getNode(EU, 1);
            SimulatedNode returningNode = script.getNode(EU, 2);
            script.cutLinks((from, to) -> from == returningNode.machine || to == returningNode.machine);
            for (int index = 0; index < MISSED_COUNT; index++) {
                script.write(EU, "missed" + index, "v".repeat(VALUE_BYTES));
            }
            script.runForMillis(500);
            script.cluster.network.addBandwidthLimit(new SimulatedNetwork.BandwidthLimit(
                    (double) MISSED_COUNT * VALUE_BYTES / TRANSFER_SECONDS,
                    (from, to) -> from == survivor.machine && to == returningNode.machine));
            script.healLinks();
            script.getNode(EU, 0).holdDown(false);
            long startMillis = script.getNowMillis();

            assertThat(script.read(EU, "missed" + (MISSED_COUNT - 1))).hasSize(VALUE_BYTES);
            assertThat(script.getNowMillis() - startMillis).isLessThan(1_500);
            // The transfer outlasts the timeout of one call.
            script.waitUntil(
                    () -> script.call(EU, script.createPut("key", "new")).hasTransaction());
            assertThat(script.getNowMillis() - startMillis)
                    .isBetween(1_000L * TRANSFER_SECONDS, 2_000L * TRANSFER_SECONDS);
            assertThat(script.getCounter(survivor, "commit_timeouts")).isZero();
            assertThat(script.getCounter(returningNode, "backlog_slices")).isPositive();
        });
    }
}

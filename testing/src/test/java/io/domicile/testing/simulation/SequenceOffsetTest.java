package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.RegionRecoveryTest.restoreSnapshots;
import static io.domicile.testing.simulation.RegionRecoveryTest.takeSnapshots;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A leader's first change of a customer exceeds the sequence numbers that a deposed leader can have logged. */
class SequenceOffsetTest {
    private static final long MIN_OFFSET = 1 << 16;

    @Test
    void writeAfterRehomeWithinShardHasOffset() {
        FaultScript.run(script -> {
            SimulatedNode survivor = script.getNode(EU, 0);
            SimulatedNode stopped = script.getNode(EU, 1);
            assertThat(script.call(EU, script.createRehome(1)).hasPlacement()).isTrue();
            // The survivor has the longer log, so it takes over the customer's group.
            script.cutLinks((from, to) -> from == stopped.machine && to == script.getNode(EU, 2).machine);
            script.write(EU, "key", "before the takeover");
            stopped.holdDown(true);
            script.write(EU, "key", "after the takeover");
            assertThat(script.call(EU, script.createRehome(0)).hasPlacement()).isTrue();
            assertThat(script.getCounter(survivor, "rehomes")).isEqualTo(2);
            long releaseSequence = getSequence(script);

            script.write(EU, "key", "after the re-home");

            assertThat(getSequence(script) - releaseSequence).isGreaterThan(MIN_OFFSET);
        });
    }

    @Test
    void reconciliationHasOffset() {
        FaultScript.run(script -> {
            long restoredSequence = getSequence(script);

            script.recoverJurisdiction(EU, restoreSnapshots(script, takeSnapshots(script, EU), true));

            assertThat(getSequence(script) - restoredSequence).isGreaterThan(MIN_OFFSET);
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    private static long getSequence(FaultScript script) {
        return script.cluster
                .monitor
                .getTracker(script.customer)
                .getLatestHeader(EU)
                .getSequence();
    }
}

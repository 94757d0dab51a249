package io.domicile.testing.simulation;

import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_UNPROVEN_COPY;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Residence;
import io.domicile.testing.simulation.ForgottenMoveRecoveryTest.Backup;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The destination of a move is recovered from a complete copy, after which the source had served the customer again. */
class ThawedMoveRecoveryTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void quarantinesCopyOnlyIfSourceHasWrittenSince(boolean writesAfterThaw) {
        FaultScript.run(script -> {
            int attempt = script.startMove(EU, US);
            waitForResidence(script, EU, Residence.RESIDENCE_FROZEN);
            script.cutLinks((from, to) -> from.jurisdiction == US && to.jurisdiction == EU);
            waitForResidence(script, US, Residence.RESIDENCE_PREPARED);
            Backup backup = new Backup(US, RegionRecoveryTest.takeSnapshots(script, US));
            waitForResidence(script, EU, Residence.RESIDENCE_RESIDENT);
            if (writesAfterThaw) {
                script.write(EU, "key", "new");
            }
            script.healLinks();
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);

            ForgottenMoveRecoveryTest.recoverBackups(script, backup);

            assertThat(script.cluster.getRecoveryOperator(US).listQuarantined(QUARANTINE_REASON_UNPROVEN_COPY))
                    .hasSize(writesAfterThaw ? 1 : 0);
            if (writesAfterThaw) {
                QuarantineSteps.releaseCustomer(script, US, QUARANTINE_REASON_UNPROVEN_COPY);
            }
            assertThat(script.read(US, "key")).isEqualTo("old");
        });
    }

    private static void waitForResidence(FaultScript script, int jurisdiction, Residence expected) {
        PlacementTracker tracker = script.cluster.monitor.getTracker(script.customer);
        script.waitUntil(() -> tracker.getLatestHeader(jurisdiction) != null
                && tracker.getLatestHeader(jurisdiction).getPlacement().getResidence() == expected);
    }
}

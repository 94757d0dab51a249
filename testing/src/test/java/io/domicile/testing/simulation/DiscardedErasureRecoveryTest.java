package io.domicile.testing.simulation;

import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_UNPROVEN_COPY;
import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.LegalHold;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import org.junit.jupiter.api.Test;

/** The only surviving log ends with an erasure of which it does not show the commit. */
class DiscardedErasureRecoveryTest {
    @Test
    void keepsRecordsIfLostHistoryHasAddedHoldInstead() {
        FaultScript.runAtLevel(FeatureSet.RELEASE_0_5_LEVEL, script -> {
            logErasureInIsolation(script);
            Request hold = script.customer
                    .createRequest()
                    .setPutHold(LegalHold.newBuilder().setName("case"))
                    .build();
            Response result = script.await(script.startUnrecordedCall(EU, hold));
            assertThat(result).matches(Response::hasPlacement);
            RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
            operator.holdStates.put(
                    script.customer.digest(), result.getPlacement().getHolds());

            recoverFromIsolatedLeader(script);

            assertThat(script.call(EU, script.createGet("key")).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_RECORDS_DAMAGED);
            assertThat(operator.listQuarantined(QUARANTINE_REASON_UNPROVEN_COPY))
                    .hasSize(1);
            assertThat(script.call(EU, QuarantineSteps.createRelease(script.customer)))
                    .matches(Response::hasPlacement);
            assertThat(script.read(EU, "key")).isEqualTo("old");
            Request erasure = TransferScript.createMove(script.customer, "").build();
            assertThat(script.call(EU, erasure).getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_HOLD_ACTIVE);
        });
    }

    @Test
    void erasesCustomerIfLostHistoryHasErasedIt() {
        FaultScript.runAtLevel(FeatureSet.RELEASE_0_5_LEVEL, script -> {
            logErasureInIsolation(script);
            Request erasure = TransferScript.createMove(script.customer, "").build();
            MoveId moveId = MoveId.parse(script.await(script.startUnrecordedCall(EU, erasure))
                    .getMove()
                    .getMoveId());
            script.cluster.getRecoveryOperator(EU).erasures.add(moveId);

            recoverFromIsolatedLeader(script);

            assertThat(script.call(EU, script.createGet("key")).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
        });
    }

    static void logErasureInIsolation(FaultScript script) {
        SimulatedNode survivor = script.getNode(EU, 0);
        script.cutLinks((from, to) -> from == survivor.machine || to == survivor.machine);
        Placement placement = script.cluster
                .monitor
                .getTracker(script.customer)
                .getLatestHeader(EU)
                .getPlacement();
        DiscardedEntryRecoveryTest.sendUncommitted(
                script,
                survivor,
                TransferScript.createMove(script.customer, "")
                        .setExpectedPlacementVersion(placement.getEpoch() + placement.getAttempt()),
                0);
        script.runForMillis(100);
        survivor.holdDown(false);
        script.runForMillis(5_000);
        script.healLinks();
    }

    private static void recoverFromIsolatedLeader(FaultScript script) {
        script.recoverJurisdiction(EU, UncommittedCutoverRecoveryTest.replaceOtherDisks(script));
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Response;
import org.junit.jupiter.api.Test;

/** Finding a customer while a jurisdiction is down or has no quorum. */
class LocateTest {
    @Test
    void findsCustomerWhoPassedThroughJurisdictionThatIsDown() {
        FaultScript.run(script -> {
            moveThroughBrazil(script);
            stopRegions(script, BR, 3);
            long startMillis = script.getNowMillis();

            assertThat(locateCustomer(script, EU).getPlacement().getJurisdiction())
                    .isEqualTo("us");
            assertThat(script.getNowMillis() - startMillis).isLessThan(400);
        });
    }

    @Test
    void reportsNewestHintWhileTheCustomersJurisdictionIsDown() {
        FaultScript.run(script -> {
            moveThroughBrazil(script);
            stopRegions(script, US, 3);

            assertUnavailable(locateCustomer(script, EU), "us", 3);
        });
    }

    @Test
    void destinationWithPreparedCopyNamesTheSourceThatIsDown() {
        FaultScript.run(script -> {
            script.startMove(EU, US);
            RegionRecoveryTest.waitUntilPrepared(script, US);
            stopRegions(script, EU, 3);

            assertThat(locateCustomer(script, US).getFailure())
                    .extracting(Failure::getCode, Failure::getHintJurisdiction, Failure::getHintEpoch)
                    .containsExactly(FailureCode.FAILURE_CODE_MOVING, "eu", 1L);
        });
    }

    @Test
    void onlyTheIssuerDeniesThatACustomerExists() {
        FaultScript.runWithoutCustomer(script -> {
            assertThat(locateCustomer(script, US).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
            script.call(EU, script.createCustomer(0));
            stopRegions(script, EU, 3);

            assertUnavailable(locateCustomer(script, US), "eu", 0);
        });
    }

    @Test
    void survivorWithoutQuorumGivesHintAtOnce() {
        FaultScript.run(script -> {
            moveThroughBrazil(script);
            stopRegions(script, BR, 2);
            script.runForMillis(2_000);
            long startMillis = script.getNowMillis();

            assertUnavailable(script.call(BR, script.createPut("key", "new")), "us", 3);
            assertThat(script.getNowMillis() - startMillis).isLessThan(500);
        });
    }

    @Test
    void survivorThatMissedAnArrivalGivesNoDefiniteAnswer() {
        FaultScript.run(script -> {
            SimulatedNode survivor = script.getNode(US, 2);
            survivor.holdDown(true);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            stopRegions(script, US, 2);
            survivor.release();
            script.runForMillis(2_000);

            assertUnavailable(script.call(US, script.createGet("key")), "eu", 0);
            assertUnavailable(locateCustomer(script, EU), "us", 2);
        });
    }

    private static void moveThroughBrazil(FaultScript script) {
        script.waitForMove(script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);
        script.waitForMove(script.startMove(BR, US), MoveState.MOVE_STATE_DONE);
    }

    private static void stopRegions(FaultScript script, int jurisdiction, int regionCount) {
        for (int region = 0; region < regionCount; region++) {
            script.getNode(jurisdiction, region).holdDown(true);
        }
    }

    private static Response locateCustomer(FaultScript script, int jurisdiction) {
        return script.call(
                jurisdiction,
                script.customer
                        .createRequest()
                        .setLocate(Empty.getDefaultInstance())
                        .build());
    }

    private static void assertUnavailable(Response response, String expectedHint, long expectedEpoch) {
        assertThat(response.getFailure())
                .extracting(Failure::getCode, Failure::getHintJurisdiction, Failure::getHintEpoch)
                .containsExactly(FailureCode.FAILURE_CODE_UNAVAILABLE, expectedHint, expectedEpoch);
    }
}

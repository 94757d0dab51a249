package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.LostArrivalRecoveryTest.getHint;
import static io.domicile.testing.simulation.LostArrivalRecoveryTest.listUndoneMoves;
import static io.domicile.testing.simulation.LostArrivalRecoveryTest.moveAndLoseArrival;
import static io.domicile.testing.simulation.LostArrivalRecoveryTest.recoverFromSnapshots;
import static io.domicile.testing.simulation.RegionRecoveryTest.restoreSnapshots;
import static io.domicile.testing.simulation.RegionRecoveryTest.takeSnapshots;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.MoveState;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A customer's last home is restored to an earlier stay of that customer. */
class EarlierStayRecoveryTest {
    @Test
    void newerRestoredCopyIsServedAfterReturnThroughThirdJurisdiction() {
        FaultScript.run(script -> {
            script.write(EU, "key", "old");
            List<SimulatedDisk.Snapshot> olderSnapshots = takeSnapshots(script, EU);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            script.write(US, "key", "new");
            List<SimulatedDisk.Snapshot> newerSnapshots = takeSnapshots(script, US);
            script.waitForMove(script.startMove(US, BR), MoveState.MOVE_STATE_DONE);
            script.waitForMove(script.startMove(BR, EU), MoveState.MOVE_STATE_DONE);

            recoverConcurrently(script, EU, olderSnapshots, US, newerSnapshots);

            assertThat(getHint(script, EU)).isEqualTo("us");
            assertThat(listUndoneMoves(script, US)).containsOnly(new MoveId(script.customer.digest(), 3).toString());
            QuarantineSteps.releaseUndoneMove(script, US);
            assertThat(script.read(US, "key")).isEqualTo("new");
            assertThat(script.cluster.getRecoveryOperator(EU).collectReportedLostCustomers())
                    .isEmpty();
            script.waitForMoveReport(US, script.startMove(US, EU), MoveState.MOVE_STATE_DONE);
            assertThat(script.read(EU, "key")).isEqualTo("new");
        });
    }

    @Test
    void newerRestoredCopyWaitsForHomeThatReportsEarlierStay() {
        FaultScript.run(script -> {
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            List<SimulatedDisk.Snapshot> olderSnapshots = takeSnapshots(script, US);
            script.waitForMove(script.startMove(US, EU), MoveState.MOVE_STATE_DONE);
            script.write(EU, "key", "new");
            List<SimulatedDisk.Snapshot> newerSnapshots = takeSnapshots(script, EU);
            script.waitForMove(script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);
            script.waitForMove(script.startMove(BR, US), MoveState.MOVE_STATE_DONE);
            Runnable endOlderLoss = restoreSnapshots(script, US, olderSnapshots, true);
            Runnable endNewerLoss = restoreSnapshots(script, EU, newerSnapshots, true);

            recoverWithDelay(script, US, EU);
            endOlderLoss.run();
            endNewerLoss.run();

            assertThat(getHint(script, US)).isEqualTo("eu");
            QuarantineSteps.releaseUndoneMove(script, EU);
            assertThat(script.read(EU, "key")).isEqualTo("new");
        });
    }

    @Test
    void claimedCopyWithLaterWriteOutranksHigherGeneration() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> issuerSnapshots = takeSnapshots(script, EU);
            script.waitForMove(script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);
            List<SimulatedDisk.Snapshot> olderSnapshots = takeSnapshots(script, BR);
            moveAndLoseArrival(script, BR);
            recoverFromSnapshots(script, EU, issuerSnapshots);
            QuarantineSteps.releaseUndoneMove(script, EU);
            script.write(EU, "key", "new");
            List<SimulatedDisk.Snapshot> newerSnapshots = takeSnapshots(script, EU);
            List<SimulatedDisk.Snapshot> destinationSnapshots = takeSnapshots(script, US);
            script.waitForMoveReport(EU, script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            recoverFromSnapshots(script, US, destinationSnapshots);

            recoverConcurrently(script, BR, olderSnapshots, EU, newerSnapshots);

            assertThat(getHint(script, US)).isEqualTo("eu");
            QuarantineSteps.releaseUndoneMove(script, EU);
            assertThat(script.read(EU, "key")).isEqualTo("new");
        });
    }

    @Test
    void customerThatSlowerRecoveryClaimsIsNotListedAsLost() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> issuerSnapshots = takeSnapshots(script, EU);
            List<SimulatedDisk.Snapshot> destinationSnapshots = takeSnapshots(script, US);
            script.waitForMove(script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);
            script.waitForMove(script.startMove(BR, US), MoveState.MOVE_STATE_DONE);
            Runnable endIssuerLoss = restoreSnapshots(script, EU, issuerSnapshots, true);
            Runnable endDestinationLoss = restoreSnapshots(script, US, destinationSnapshots, true);

            recoverWithDelay(script, EU, US);
            endIssuerLoss.run();
            endDestinationLoss.run();

            QuarantineSteps.releaseUndoneMove(script, EU);
            assertThat(script.read(EU, "key")).isEqualTo("old");
            assertThat(script.cluster.getRecoveryOperator(US).collectReportedLostCustomers())
                    .isEmpty();
        });
    }

    @Test
    void claimantWithLowerIncarnationExceedsEpochOfFormerHome() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> issuerSnapshots = takeSnapshots(script, EU);
            List<SimulatedDisk.Snapshot> destinationSnapshots = takeSnapshots(script, US);
            script.waitForMove(script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);
            script.waitForMove(script.startMove(BR, US), MoveState.MOVE_STATE_DONE);
            Runnable endIssuerLoss = restoreSnapshots(script, EU, issuerSnapshots, true);
            Runnable endDestinationLoss = restoreSnapshots(script, US, destinationSnapshots, true);
            recoverWithDelay(script, EU, US);
            endIssuerLoss.run();
            endDestinationLoss.run();

            QuarantineSteps.releaseUndoneMove(script, EU);
            script.waitForMoveReport(EU, script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);

            assertThat(script.call(EU, script.createGet("key")).getFailure().getHintEpoch())
                    .isGreaterThan(script.call(US, script.createGet("key"))
                            .getFailure()
                            .getHintEpoch());
        });
    }

    @Test
    void customerThatSlowerRecoveryDoesNotClaimIsListedAsLost() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> destinationSnapshots = takeSnapshots(script, US);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            Runnable endIssuerLoss = restoreSnapshots(script, EU, takeSnapshots(script, EU), true);
            Runnable endDestinationLoss = restoreSnapshots(script, US, destinationSnapshots, true);

            recoverWithDelay(script, EU, US);
            endIssuerLoss.run();
            endDestinationLoss.run();

            assertThat(script.cluster.getRecoveryOperator(US).listLostCustomers())
                    .containsOnly(new MoveId(script.customer.digest(), 1).toString());
        });
    }

    @Test
    void destinationThatIsRestoredToForgottenArrivalRefersToServingIssuer() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> issuerSnapshots = takeSnapshots(script, EU);
            List<SimulatedDisk.Snapshot> olderSnapshots = takeSnapshots(script, US);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            List<SimulatedDisk.Snapshot> newerSnapshots = takeSnapshots(script, US);
            recoverConcurrently(script, EU, issuerSnapshots, US, olderSnapshots);
            script.write(EU, "key", "new");

            recoverFromSnapshots(script, US, newerSnapshots);

            assertThat(getHint(script, US)).isEqualTo("eu");
            assertThat(script.read(EU, "key")).isEqualTo("new");
        });
    }

    /** Without the inventory of br, {@code delayed} answers the queries of {@code other} but resolves no customer. */
    private static void recoverWithDelay(FaultScript script, int delayed, int other) {
        RecoveryOperator operator = script.cluster.getRecoveryOperator(delayed);
        operator.start();
        script.waitUntil(() -> operator.listReports().stream()
                .anyMatch(report -> report.status().getRecovery().getStarted()));
        script.cutLinks((from, to) -> from.jurisdiction == BR && to.jurisdiction == delayed);
        script.cluster.getRecoveryOperator(other).start();
        script.runForMillis(15_000);
        script.healLinks();
        script.recoverJurisdiction(delayed, () -> {});
    }

    private static void recoverConcurrently(
            FaultScript script,
            int first,
            List<SimulatedDisk.Snapshot> firstSnapshots,
            int second,
            List<SimulatedDisk.Snapshot> secondSnapshots) {
        Runnable endFirstLoss = restoreSnapshots(script, first, firstSnapshots, true);
        Runnable endSecondLoss = restoreSnapshots(script, second, secondSnapshots, true);
        script.cluster.getRecoveryOperator(second).start();
        script.recoverJurisdiction(first, endFirstLoss);
        endSecondLoss.run();
    }
}

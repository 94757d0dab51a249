package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.RegionRecoveryTest.getFailureCode;
import static io.domicile.testing.simulation.RegionRecoveryTest.restoreSnapshots;
import static io.domicile.testing.simulation.RegionRecoveryTest.takeSnapshots;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A recovered destination has lost an arrival. An earlier home is then restored from a copy that has the records. */
class LostArrivalRecoveryTest {
    @Test
    void sourceServesLastCopyAndCanRepeatMove() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script, EU);
            MoveId moveId = moveAndLoseArrival(script, EU);
            RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
            operator.movesAbroad.add(moveId);

            recoverFromSnapshots(script, EU, snapshots);

            assertThat(operator.listReports())
                    .flatMap(report -> report.status().getRecovery().getUndoneMovesList())
                    .containsOnly(moveId.toString());
            assertThat(script.read(EU, "key")).isEqualTo("old");
            assertThat(getHint(script, US)).isEqualTo("eu");
            script.waitForMoveReport(EU, script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            assertThat(script.read(US, "key")).isEqualTo("old");
        });
    }

    @Test
    void erasureOfLostCustomerIsNotUndone() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script, EU);
            moveAndLoseArrival(script, EU);
            script.waitForMoveReport(US, RegionRecoveryTest.startErasure(script, US), MoveState.MOVE_STATE_DONE);

            recoverFromSnapshots(script, EU, snapshots);

            assertThat(getHint(script, EU)).isEqualTo("us");
            assertThat(getFailureCode(script, US)).isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
        });
    }

    @Test
    void destinationThatIsRestoredToBeforeClaimRefersToSource() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> sourceSnapshots = takeSnapshots(script, EU);
            moveAndLoseArrival(script, EU);
            List<SimulatedDisk.Snapshot> destinationSnapshots = takeSnapshots(script, US);
            recoverFromSnapshots(script, EU, sourceSnapshots);

            recoverFromSnapshots(script, US, destinationSnapshots);

            assertThat(getHint(script, US)).isEqualTo("eu");
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void newerOfTwoRestoredCopiesIsServed() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> olderSnapshots = takeSnapshots(script, EU);
            script.waitForMove(script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);
            script.write(BR, "key", "new");
            List<SimulatedDisk.Snapshot> newerSnapshots = takeSnapshots(script, BR);
            moveAndLoseArrival(script, BR);
            Runnable endOlderLoss = restoreSnapshots(script, EU, olderSnapshots, true);
            Runnable endNewerLoss = restoreSnapshots(script, BR, newerSnapshots, true);

            script.cluster.getRecoveryOperator(BR).start();
            script.recoverJurisdiction(EU, endOlderLoss);
            script.runForMillis(10_000);
            endNewerLoss.run();

            assertThat(script.read(BR, "key")).isEqualTo("new");
            assertThat(getHint(script, US)).isEqualTo("br");
            assertThat(getHint(script, EU)).isIn("us", "br");
        });
    }

    @Test
    void copyIsListedAsLostWhileMoveFromThirdJurisdictionIsUnfinished() {
        FaultScript.run(script -> {
            recoverDuringUnfinishedMove(script);

            assertThat(script.cluster.getRecoveryOperator(EU).lostCustomers)
                    .containsOnly(script.customer.digest().toString());
        });
    }

    @Test
    @ExpectedToFail(
            value = "A claim cannot transfer the wait for a third jurisdiction's disks",
            withExceptions = AssertionError.class)
    void copyIsServedWhileMoveFromThirdJurisdictionIsUnfinished() {
        FaultScript.run(script -> {
            recoverDuringUnfinishedMove(script);

            assertThat(getHint(script, US)).isEqualTo("eu");
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void erasureInDestinationWaitsForItsLostDisk() {
        checkErasureWaitsForLostDisk(US);
    }

    @Test
    @ExpectedToFail(
            value = "A claim does not transfer the wait for the destination's disks",
            withExceptions = AssertionError.class)
    void erasureAfterClaimWaitsForLostDiskOfDestination() {
        checkErasureWaitsForLostDisk(EU);
    }

    private static void checkErasureWaitsForLostDisk(int erasingJurisdiction) {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> sourceSnapshots = takeSnapshots(script, EU);
            List<SimulatedDisk.Snapshot> destinationSnapshots = takeSnapshots(script, US);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            Runnable endLoss = restoreSnapshots(script, US, destinationSnapshots, true);
            SimulatedNode replaced = script.getNode(US, 2);
            replaced.holdDown(true);
            replaced.replaceDevice(false);
            replaced.release();
            script.recoverJurisdiction(US, endLoss);
            if (erasingJurisdiction == EU) {
                recoverFromSnapshots(script, EU, sourceSnapshots);
            }

            int attempt = RegionRecoveryTest.startErasure(script, erasingJurisdiction);
            script.runForMillis(20_000);

            assertThat(script.getMove(erasingJurisdiction, attempt).getState()).isEqualTo(MoveState.MOVE_STATE_ERASING);
        });
    }

    private static void recoverDuringUnfinishedMove(FaultScript script) {
        List<SimulatedDisk.Snapshot> issuerSnapshots = takeSnapshots(script, EU);
        List<SimulatedDisk.Snapshot> destinationSnapshots = takeSnapshots(script, US);
        script.waitForMove(script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);
        script.getNode(BR, 2).holdDown(true);
        script.waitForMove(script.startMove(BR, US), MoveState.MOVE_STATE_ERASING);
        for (int jurisdiction : List.of(US, EU)) {
            Runnable endLoss = restoreSnapshots(
                    script, jurisdiction, jurisdiction == US ? destinationSnapshots : issuerSnapshots, true);
            script.cluster.getRecoveryOperator(jurisdiction).start();
            script.runForMillis(15_000);
            endLoss.run();
        }
        script.getNode(BR, 2).release();
    }

    private static MoveId moveAndLoseArrival(FaultScript script, int source) {
        List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script, US);
        int attempt = script.startMove(source, US);
        script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        recoverFromSnapshots(script, US, snapshots);
        assertThat(getFailureCode(script, US)).isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
        return new MoveId(script.customer.digest(), attempt);
    }

    private static void recoverFromSnapshots(
            FaultScript script, int jurisdiction, List<SimulatedDisk.Snapshot> snapshots) {
        script.recoverJurisdiction(jurisdiction, restoreSnapshots(script, jurisdiction, snapshots, true));
    }

    private static String getHint(FaultScript script, int jurisdiction) {
        return script.call(jurisdiction, script.createGet("key")).getFailure().getHintJurisdiction();
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.RegionRecoveryTest.getFailureCode;
import static io.domicile.testing.simulation.RegionRecoveryTest.restoreSnapshots;
import static io.domicile.testing.simulation.RegionRecoveryTest.takeSnapshots;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.StartMove;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recovered destination has lost an arrival. An earlier home is then restored from a copy that has the records. */
class LostArrivalRecoveryTest {
    @Test
    void sourceServesLastCopyAndCanRepeatMove() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script, EU);
            MoveId moveId = moveAndLoseArrival(script, EU);
            script.cluster.getRecoveryOperator(EU).movesAbroad.add(moveId);

            recoverFromSnapshots(script, EU, snapshots);

            assertThat(listUndoneMoves(script, EU)).containsOnly(moveId.toString());
            QuarantineSteps.releaseUndoneMove(script, EU);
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
            QuarantineSteps.releaseUndoneMove(script, EU);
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

            QuarantineSteps.releaseUndoneMove(script, BR);
            assertThat(script.read(BR, "key")).isEqualTo("new");
            assertThat(getHint(script, US)).isEqualTo("br");
            assertThat(getHint(script, EU)).isIn("us", "br");
        });
    }

    @Test
    void copyIsServedWhileMoveFromThirdJurisdictionIsUnfinished() {
        FaultScript.run(script -> {
            recoverDuringUnfinishedMove(script);

            assertThat(getHint(script, US)).isEqualTo("eu");
            assertThat(listUndoneMoves(script, EU)).containsOnly(new MoveId(script.customer.digest(), 2).toString());
            QuarantineSteps.releaseUndoneMove(script, EU);
            assertThat(script.read(EU, "key")).isEqualTo("old");
            assertThat(script.cluster.getRecoveryOperator(EU).collectReportedLostCustomers())
                    .isEmpty();
            checkErasureWaitsFor(script, EU, script.getNode(BR, 2)::release);
        });
    }

    @Test
    void copyIsServedIfItsJurisdictionReconcilesBeforeLastDestination() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> issuerSnapshots = takeSnapshots(script, EU);
            List<SimulatedDisk.Snapshot> destinationSnapshots = takeSnapshots(script, US);
            script.waitForMove(script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);
            script.waitForMove(script.startMove(BR, US), MoveState.MOVE_STATE_DONE);
            Runnable endIssuerLoss = restoreSnapshots(script, EU, issuerSnapshots, true);
            Runnable endDestinationLoss = restoreSnapshots(script, US, destinationSnapshots, true);
            RecoveryOperator operator = script.cluster.getRecoveryOperator(US);
            operator.start();
            script.waitUntil(() -> operator.listReports().stream()
                    .anyMatch(report -> report.status().getRecovery().getStarted()));
            // Without the inventory of br, us answers queries but resolves no customer.
            script.cutLinks((from, to) -> from.jurisdiction == BR && to.jurisdiction == US);

            script.cluster.getRecoveryOperator(EU).start();
            script.runForMillis(15_000);
            script.healLinks();
            script.recoverJurisdiction(US, endDestinationLoss);
            endIssuerLoss.run();

            assertThat(getHint(script, US)).isEqualTo("eu");
            QuarantineSteps.releaseUndoneMove(script, EU);
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void destinationWithOnlyLaterWriteRefersToRestoredSource() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script, EU);
            int firstHome = script.customer.digest().getInitialHome();
            int nextHome = (firstHome + 1) % Topology.REGION_COUNT;
            SimulatedNode firstLeader = script.getNode(US, firstHome);
            SimulatedNode nextLeader = script.getNode(US, nextHome);
            SimulatedNode survivor = script.getNode(US, (firstHome + 2) % Topology.REGION_COUNT);
            script.cutLinks((from, to) -> from == firstLeader.machine && to == survivor.machine);
            StartMove.Builder move =
                    StartMove.newBuilder().setDestinationJurisdiction("us").setDestinationHome(firstHome);
            script.call(EU, script.customer.createRequest().setStartMove(move).build());
            script.waitForMove(1, MoveState.MOVE_STATE_DONE);
            script.call(US, script.createRehome(nextHome));
            script.write(US, "key", "new");
            script.waitUntil(() -> script.getCounter(survivor, "entries_held") > 0);
            for (SimulatedNode node : List.of(firstLeader, nextLeader)) {
                node.holdDown(true);
                node.replaceDevice(true);
                node.release();
            }
            Runnable endDestinationLoss = script.cluster.monitor.acceptDataLoss(US);
            Runnable endSourceLoss = restoreSnapshots(script, EU, snapshots, true);
            script.healLinks();

            script.cluster.getRecoveryOperator(US).start();
            script.recoverJurisdiction(EU, endSourceLoss);
            endDestinationLoss.run();

            assertThat(script.sumCounters(US, "gaps_repaired")).isPositive();
            QuarantineSteps.releaseUndoneMove(script, EU);
            assertThat(script.read(EU, "key")).isEqualTo("old");
            assertThat(getHint(script, US)).isEqualTo("eu");
        });
    }

    @Test
    void erasureAfterClaimWaitsForUnfinishedMoveToClaimant() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> destinationSnapshots = takeSnapshots(script, US);
            SimulatedNode replaced = script.getNode(EU, 2);
            Device lostDevice = replaced.getDevice();
            replaceDisk(replaced);
            script.waitUntilSettled();
            script.waitForMove(script.startMove(EU, BR), MoveState.MOVE_STATE_ERASING);
            script.write(BR, "key", "new");
            List<SimulatedDisk.Snapshot> claimantSnapshots = takeSnapshots(script, BR);
            script.waitForMove(script.startMove(BR, US), MoveState.MOVE_STATE_ERASING);
            recoverFromSnapshots(script, US, destinationSnapshots);

            recoverFromSnapshots(script, BR, claimantSnapshots);

            QuarantineSteps.releaseUndoneMove(script, BR);
            assertThat(script.read(BR, "key")).isEqualTo("new");
            checkErasureWaitsFor(script, BR, () -> {
                lostDevice.retired = true;
                script.cluster.getRecoveryOperator(EU).start();
            });
        });
    }

    @Test
    void erasureInDestinationWaitsForItsLostDisk() {
        FaultScript.run(script -> {
            Device lostDevice = moveAndLoseArrivalWithDisk(script);

            checkErasureWaitsFor(script, US, () -> lostDevice.retired = true);
        });
    }

    @Test
    void erasureAfterClaimWaitsForLostDiskOfDestination() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script, EU);
            Device lostDevice = moveAndLoseArrivalWithDisk(script);
            recoverFromSnapshots(script, EU, snapshots);

            checkErasureWaitsFor(script, EU, () -> lostDevice.retired = true);
        });
    }

    @Test
    void erasureWaitsForLostDiskOfDestinationOfForgottenMove() {
        FaultScript.run(script -> {
            Device lostDevice = moveAndLoseBothEnds(script, EU, takeSnapshots(script, EU));

            checkErasureWaitsFor(script, EU, () -> lostDevice.retired = true);
        });
    }

    @Test
    void erasureAfterSecondRecoveryOfSourceWaitsForLostDiskOfDestination() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script, EU);
            Device lostDevice = moveAndLoseBothEnds(script, EU, snapshots);
            recoverFromSnapshots(script, EU, snapshots);

            checkErasureWaitsFor(script, EU, () -> lostDevice.retired = true);
        });
    }

    @Test
    void erasureOfLostCustomerWaitsForLostDiskOfItsNextHome() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script, BR);
            script.waitForMove(script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);
            Device lostDevice = moveAndLoseBothEnds(script, BR, snapshots);

            checkErasureWaitsFor(script, BR, () -> lostDevice.retired = true);
        });
    }

    @Test
    void moveToThirdJurisdictionWaitsForLostDiskOfDestinationOfForgottenMove() {
        FaultScript.run(script -> {
            Device lostDevice = moveAndLoseBothEnds(script, EU, takeSnapshots(script, EU));

            int attempt = script.startMove(EU, BR);
            script.runForMillis(20_000);

            assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly("lost disks of us");
            assertThat(script.read(BR, "key")).isEqualTo("old");
            lostDevice.retired = true;
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void forgottenMoveCanBeRepeatedBeforeItsDestinationRetiresLostDisk() {
        FaultScript.run(script -> {
            Device lostDevice = moveAndLoseBothEnds(script, EU, takeSnapshots(script, EU));

            script.waitForMoveReport(EU, script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            checkErasureWaitsFor(script, US, () -> lostDevice.retired = true);
        });
    }

    /** Moves the customer to us, and recovers both ends from earlier copies. Returns the lost disk of us. */
    private static Device moveAndLoseBothEnds(
            FaultScript script, int source, List<SimulatedDisk.Snapshot> sourceSnapshots) {
        List<SimulatedDisk.Snapshot> destinationSnapshots = takeSnapshots(script, US);
        script.waitForMove(script.startMove(source, US), MoveState.MOVE_STATE_DONE);
        Device lostDevice = script.getNode(US, 2).getDevice();
        Runnable endSourceLoss = restoreSnapshots(script, source, sourceSnapshots, true);
        Runnable endDestinationLoss = restoreAllButOneDisk(script, US, destinationSnapshots);
        script.cluster.getRecoveryOperator(US).start();
        script.recoverJurisdiction(source, endSourceLoss);
        endDestinationLoss.run();
        assertThat(lostDevice.containsMarker(script.customer)).isTrue();
        return lostDevice;
    }

    /** Requires that an erasure in {@code jurisdiction} is done after {@code unblockErasure} has run, and not before. */
    private static void checkErasureWaitsFor(FaultScript script, int jurisdiction, Runnable unblockErasure) {
        int attempt = RegionRecoveryTest.startErasure(script, jurisdiction);
        script.runForMillis(20_000);
        assertThat(script.getMove(jurisdiction, attempt).getState()).isEqualTo(MoveState.MOVE_STATE_ERASING);

        unblockErasure.run();
        script.waitForMoveReport(jurisdiction, attempt, MoveState.MOVE_STATE_DONE);
    }

    /** Returns the lost disk of us, which holds the customer and is not retired. */
    private static Device moveAndLoseArrivalWithDisk(FaultScript script) {
        List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script, US);
        script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
        Device lostDevice = script.getNode(US, 2).getDevice();
        script.recoverJurisdiction(US, restoreAllButOneDisk(script, US, snapshots));
        assertThat(lostDevice.containsMarker(script.customer)).isTrue();
        return lostDevice;
    }

    /** Restores the first two regions. The third gets an empty disk, and its former one keeps its contents. */
    private static Runnable restoreAllButOneDisk(
            FaultScript script, int jurisdiction, List<SimulatedDisk.Snapshot> snapshots) {
        SimulatedNode replaced = script.getNode(jurisdiction, 2);
        List<SimulatedDisk.Snapshot> contents = new ArrayList<>(snapshots);
        contents.set(
                script.cluster.listNodes(jurisdiction).indexOf(replaced),
                replaced.getDevice().disk.takeSnapshot());
        Runnable endLoss = restoreSnapshots(script, jurisdiction, contents, true);
        replaceDisk(replaced);
        return endLoss;
    }

    private static void replaceDisk(SimulatedNode node) {
        node.holdDown(true);
        node.replaceDevice(false);
        node.release();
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
    }

    static MoveId moveAndLoseArrival(FaultScript script, int source) {
        List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script, US);
        int attempt = script.startMove(source, US);
        script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        recoverFromSnapshots(script, US, snapshots);
        assertThat(getFailureCode(script, US)).isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
        return new MoveId(script.customer.digest(), attempt);
    }

    static void recoverFromSnapshots(FaultScript script, int jurisdiction, List<SimulatedDisk.Snapshot> snapshots) {
        script.recoverJurisdiction(jurisdiction, restoreSnapshots(script, jurisdiction, snapshots, true));
    }

    static List<String> listUndoneMoves(FaultScript script, int jurisdiction) {
        return script.cluster
                .getRecoveryOperator(jurisdiction)
                .listQuarantined(QuarantineReason.QUARANTINE_REASON_UNDONE_MOVE);
    }

    static String getHint(FaultScript script, int jurisdiction) {
        return script.call(jurisdiction, script.createGet("key")).getFailure().getHintJurisdiction();
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.LostArrivalRecoveryTest.getHint;
import static io.domicile.testing.simulation.RegionRecoveryTest.getFailureCode;
import static io.domicile.testing.simulation.RegionRecoveryTest.restoreSnapshots;
import static io.domicile.testing.simulation.RegionRecoveryTest.startErasure;
import static io.domicile.testing.simulation.RegionRecoveryTest.takeSnapshots;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.MoveState;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Both ends of a move are recovered from copies before it, and a later recovery uses a copy that has the move. */
class ForgottenMoveRecoveryTest {
    /** The disks of one jurisdiction. */
    record Backup(int jurisdiction, List<SimulatedDisk.Snapshot> snapshots) {}

    @Test
    void sourceListsCustomerAsLostIfDestinationHasForgottenIt() {
        runScript(script -> {
            List<Backup> older = takeBackups(script);
            moveCustomer(script, EU, US);
            List<Backup> newer = takeBackups(script);
            recoverBackups(script, older.get(EU), older.get(US));

            recoverBackups(script, newer.get(EU));

            checkLoss(script, EU, script.customer.digest().toString());
        });
    }

    @Test
    void sourceListsCustomerAsLostIfDestinationRefersBack() {
        runScript(script -> {
            moveCustomer(script, EU, US);
            List<Backup> older = takeBackups(script);
            moveCustomer(script, US, EU);
            List<Backup> newer = takeBackups(script);
            recoverBackups(script, older.get(EU), older.get(US));

            recoverBackups(script, newer.get(US));

            checkLoss(script, US, new MoveId(script.customer.digest(), 1).toString());
        });
    }

    @Test
    void unfinishedMoveThatDestinationHasForgottenDoesNotBlockErasure() {
        runScript(script -> {
            List<Backup> older = takeBackups(script);
            List<Backup> newer = takeBackupsDuringMove(script, EU, US);
            recoverBackups(script, older.get(EU), older.get(US));

            recoverBackups(script, newer.get(EU));

            checkLoss(script, EU, script.customer.digest().toString());
        });
    }

    @Test
    void restoredCopyIsKeptIfNewestLocationHasForgottenCustomer() {
        runScript(script -> {
            List<Backup> oldest = takeBackups(script);
            moveCustomer(script, EU, US);
            List<Backup> older = takeBackups(script);
            moveCustomer(script, US, BR);
            List<Backup> newer = takeBackups(script);
            recoverBackups(script, older.get(US), older.get(BR));

            recoverBackups(script, oldest.get(EU), newer.get(US));

            QuarantineSteps.releaseUndoneMove(script, EU);
            assertThat(script.read(EU, "key")).isEqualTo("old");
            assertThat(getHint(script, US)).isEqualTo("eu");
            assertThat(script.cluster.getRecoveryOperator(US).collectReportedLostCustomers())
                    .isEmpty();
        });
    }

    @Test
    void destinationThatOnlyRestoredSourceNamesRefersToServingIssuer() {
        runScript(script -> {
            List<Backup> older = takeBackups(script);
            moveCustomer(script, EU, US);
            moveCustomer(script, US, BR);
            List<Backup> newer = takeBackups(script);
            recoverBackups(script, older.get(EU), older.get(US), older.get(BR));

            Runnable endSourceLoss = restoreSnapshots(script, US, newer.get(US).snapshots(), true);
            Runnable endDestinationLoss =
                    restoreSnapshots(script, BR, older.get(BR).snapshots(), true);
            script.waitUntil(
                    () -> script.listGroups(script.getNode(US, 0)).stream().anyMatch(GroupStatus::getReconciling));
            // Without the inventory of eu, us keeps its restored hint until br has resolved the customer.
            script.cutLinks((from, to) -> from.jurisdiction == EU && to.jurisdiction == US);
            script.runForMillis(15_000);
            script.healLinks();
            script.recoverJurisdiction(US, endSourceLoss);
            endDestinationLoss.run();

            assertThat(script.cluster.getRecoveryOperator(BR).collectReportedLostCustomers())
                    .isEmpty();
            assertThat(getHint(script, BR)).isEqualTo("eu");
            assertThat(getHint(script, US)).isEqualTo("eu");
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void arrivalThatSourceHasForgottenDoesNotBlockErasure() {
        runScript(script -> {
            List<Backup> older = takeBackups(script);
            moveCustomer(script, EU, US);
            List<Backup> newer = takeBackupsDuringMove(script, US, EU);
            recoverBackups(script, older.get(EU), older.get(US));

            recoverBackups(script, newer.get(EU));

            checkErasureFinishes(script, EU);
        });
    }

    @Test
    void doneMoveIsSettledAgainIfDestinationStillWaitsForIt() {
        runScript(script -> {
            List<Backup> older = takeBackupsDuringMove(script, EU, US);
            List<Backup> newer = takeBackups(script);
            Runnable endSourceLoss = restoreSnapshots(script, EU, older.get(EU).snapshots(), true);
            Runnable endDestinationLoss =
                    restoreSnapshots(script, US, older.get(US).snapshots(), true);
            script.cluster.getRecoveryOperator(US).start();
            script.recoverJurisdiction(EU, endSourceLoss);
            endDestinationLoss.run();

            recoverBackups(script, newer.get(EU));

            checkErasureFinishes(script, US);
        });
    }

    private static void runScript(Consumer<FaultScript> steps) {
        FaultScript.runWithoutCustomer(ScaleSimulation.createTopology(1, 1), ShardSettings.DEFAULT, script -> {
            assertThat(script.call(EU, script.createCustomer(0)).hasPlacement()).isTrue();
            script.write(EU, "key", "old");
            steps.accept(script);
        });
    }

    static void moveCustomer(FaultScript script, int source, int destination) {
        script.waitForMove(script.startMove(source, destination), MoveState.MOVE_STATE_DONE);
    }

    /** Returns the backups by jurisdiction index. */
    static List<Backup> takeBackups(FaultScript script) {
        return IntStream.of(EU, US, BR)
                .mapToObj(jurisdiction -> new Backup(jurisdiction, takeSnapshots(script, jurisdiction)))
                .toList();
    }

    /** Returns backups in which the move is committed and unfinished, and then lets it finish. */
    static List<Backup> takeBackupsDuringMove(FaultScript script, int source, int destination) {
        script.getNode(source, 2).holdDown(true);
        int attempt = script.startMove(source, destination);
        script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
        List<Backup> backups = takeBackups(script);
        script.getNode(source, 2).release();
        script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        return backups;
    }

    static void recoverBackups(FaultScript script, Backup... backups) {
        List<Runnable> lossEnds = Arrays.stream(backups)
                .map(backup -> restoreSnapshots(script, backup.jurisdiction(), backup.snapshots(), true))
                .toList();
        Arrays.stream(backups)
                .forEach(backup -> script.cluster
                        .getRecoveryOperator(backup.jurisdiction())
                        .start());
        script.recoverJurisdiction(backups[0].jurisdiction(), () -> lossEnds.forEach(Runnable::run));
    }

    private static void checkLoss(FaultScript script, int home, String expectedEntry) {
        assertThat(getFailureCode(script, home)).isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
        assertThat(getHint(script, home == EU ? US : EU)).isEqualTo(Scenario.JURISDICTIONS.get(home));
        assertThat(script.cluster.getRecoveryOperator(home).listLostCustomers()).containsOnly(expectedEntry);
        checkErasureFinishes(script, home);
    }

    static MoveId checkErasureFinishes(FaultScript script, int home) {
        int attempt = startErasure(script, home);
        script.waitForMoveReport(home, attempt, MoveState.MOVE_STATE_DONE);
        return new MoveId(script.customer.digest(), attempt);
    }
}

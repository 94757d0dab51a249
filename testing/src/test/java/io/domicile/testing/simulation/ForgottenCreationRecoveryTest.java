package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.checkErasureFinishes;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.moveCustomer;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.recoverBackups;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.takeBackups;
import static io.domicile.testing.simulation.LostArrivalRecoveryTest.getHint;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.MoveState;
import io.domicile.testing.simulation.ForgottenMoveRecoveryTest.Backup;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The issuer is recovered when no disk shows the customer, and a later recovery uses a copy that has it. */
class ForgottenCreationRecoveryTest {
    @Test
    void issuerRefersToRestoredHome() {
        runScript((script, older) -> {
            List<Backup> newer = replaceHistory(script, older);

            recoverBackups(script, newer.get(US));

            checkIdIsInUse(script);
            assertThat(getHint(script, EU)).isEqualTo("us");
            assertThat(script.read(US, "key")).isEqualTo("old");
            script.waitForMoveReport(US, script.startMove(US, EU), MoveState.MOVE_STATE_DONE);
            assertThat(script.read(EU, "key")).isEqualTo("old");
            checkErasureFinishes(script, EU);
        });
    }

    @Test
    void issuerRefersToRestoredHomeInThirdJurisdiction() {
        runScript((script, older) -> {
            moveCustomer(script, US, BR);
            List<Backup> newer = replaceHistory(script, older);

            recoverBackups(script, newer.get(BR));

            checkIdIsInUse(script);
            assertThat(getHint(script, EU)).isEqualTo("br");
            assertThat(script.read(BR, "key")).isEqualTo("old");
            checkErasureFinishes(script, BR);
        });
    }

    @Test
    void issuerRefersToJurisdictionThatListsCustomerAsLost() {
        runScript((script, older) -> {
            moveCustomer(script, US, BR);
            List<Backup> newer = replaceHistory(script, older);

            recoverBackups(script, newer.get(US));

            checkIdIsInUse(script);
            assertThat(getHint(script, EU)).isEqualTo("us");
            assertThat(script.cluster.getRecoveryOperator(US).listLostCustomers())
                    .hasSize(1);
            recoverBackups(script, newer.get(BR));
            QuarantineSteps.releaseUndoneMove(script, BR);
            assertThat(script.read(BR, "key")).isEqualTo("old");
            assertThat(getHint(script, US)).isEqualTo("br");
        });
    }

    @Test
    void issuerRefusesIdOfRestoredErasure() {
        runScript((script, older) -> {
            checkErasureFinishes(script, US);
            List<Backup> newer = replaceHistory(script, older);

            recoverBackups(script, newer.get(US));

            checkIdIsInUse(script);
        });
    }

    @Test
    void issuerThatIsRecoveredTwiceRefusesId() {
        runScript((script, older) -> {
            List<Backup> newer = replaceHistory(script, older);

            recoverBackups(script, newer.get(EU));

            checkIdIsInUse(script);
            assertThat(script.cluster.getRecoveryOperator(EU).listLostCustomers())
                    .hasSize(1);
            assertThat(script.call(BR, script.createGet("key")).getFailure().getHintEpoch())
                    .as("epoch in br, which cannot be the issuer and needs no header")
                    .isZero();
        });
    }

    @Test
    void reservationAloneMakesCustomerLost() {
        runScript((script, older) -> {
            recoverBackups(script, replaceHistory(script, older).get(US));

            recoverBackups(script, older.get(US));

            checkIdIsInUse(script);
            assertThat(script.cluster.getRecoveryOperator(US).listLostCustomers())
                    .hasSize(1);
            checkErasureFinishes(script, US);
        });
    }

    @Test
    void jurisdictionsWithoutHeaderDoNotWaitForEachOther() {
        runScript((script, older) -> {
            recoverBackups(script, replaceHistory(script, older).get(US));

            recoverBackups(script, older.get(US), older.get(BR));

            checkIdIsInUse(script);
        });
    }

    @Test
    void reservationForErasureNoticeGetsHintOfLaterHome() {
        runScript((script, oldest) -> {
            List<Backup> older = takeBackups(script);
            checkErasureFinishes(script, US);
            recoverBackups(script, replaceHistory(script, oldest).get(BR));
            checkIdIsInUse(script);

            recoverBackups(script, older.get(US), older.get(BR));

            assertThat(script.read(US, "key")).isEqualTo("old");
            assertThat(getHint(script, EU)).isEqualTo("us");
        });
    }

    @Test
    void restoredIssuerClaimsCustomerThatOnlyReservationLocates() {
        FaultScript.runWithoutCustomer(ScaleSimulation.createTopology(1, 1), ShardSettings.DEFAULT, script -> {
            List<Backup> oldest = takeBackups(script);
            createCustomer(script, "old");
            List<Backup> older = takeBackups(script);
            moveCustomer(script, EU, US);
            recoverBackups(script, replaceHistory(script, oldest).get(US));

            recoverBackups(script, older.get(EU), oldest.get(US));

            QuarantineSteps.releaseUndoneMove(script, EU);
            assertThat(script.read(EU, "key")).isEqualTo("old");
            assertThat(getHint(script, US)).isEqualTo("eu");
        });
    }

    @Test
    void newCustomerWithSameIdSupersedesRestoredOne() {
        runScript((script, older) -> {
            List<Backup> newer = replaceHistory(script, older);
            createCustomer(script, "new");

            recoverBackups(script, newer.get(US));

            assertThat(getHint(script, US)).isEqualTo("eu");
            QuarantineSteps.eraseDuplicate(script, US, "old");
            script.waitForMoveReport(EU, script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            assertThat(script.read(US, "key")).isEqualTo("new");
        });
    }

    @Test
    void newCustomerWithSameIdSupersedesRestoredErasure() {
        runScript((script, older) -> {
            checkErasureFinishes(script, US);
            List<Backup> newer = replaceHistory(script, older);
            createCustomer(script, "new");

            recoverBackups(script, newer.get(US));

            assertThat(script.read(EU, "key")).isEqualTo("new");
            assertThat(script.cluster.getRecoveryOperator(US).listReports())
                    .flatMap(report -> report.status().getRecovery().getUnrepeatedErasuresList())
                    .containsOnly(script.customer.digest().toString());
            script.waitForMoveReport(EU, script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            assertThat(script.read(US, "key")).isEqualTo("new");
            script.waitForMoveReport(US, script.startMove(US, EU), MoveState.MOVE_STATE_DONE);

            recoverBackups(script, takeBackups(script).get(EU));

            QuarantineSteps.checkAmbiguousErasure(script, EU, "new");
        });
    }

    @Test
    void newCustomerWithSameIdSupersedesRestoredErasureNotice() {
        runScript((script, older) -> {
            checkErasureFinishes(script, US);
            List<Backup> newer = replaceHistory(script, older);
            createCustomer(script, "new");

            recoverBackups(script, newer.get(BR));
            recoverBackups(script, takeBackups(script).get(EU));

            QuarantineSteps.checkAmbiguousErasure(script, EU, "new");
        });
    }

    @Test
    void newCustomerThatHasMovedSupersedesRestoredErasure() {
        runScript((script, older) -> {
            moveCustomer(script, US, BR);
            checkErasureFinishes(script, BR);
            List<Backup> newer = replaceHistory(script, older);
            createCustomer(script, "new");
            script.waitForMoveReport(EU, script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            recoverBackups(script, newer.get(BR));
            recoverBackups(script, takeBackups(script).get(US));

            QuarantineSteps.checkAmbiguousErasure(script, US, "new");
        });
    }

    @Test
    void noticeThatConcurrentRecoveryCopiesErasesNoNewCustomer() {
        runScript((script, older) -> {
            moveCustomer(script, US, EU);
            checkErasureFinishes(script, EU);
            List<Backup> newer = replaceHistory(script, older);
            createCustomer(script, "new");

            recoverBackups(script, newer.get(US), takeBackups(script).get(BR));
            recoverBackups(script, takeBackups(script).get(EU));

            QuarantineSteps.checkAmbiguousErasure(script, EU, "new");
        });
    }

    @Test
    void noticeThatRecoveryWithoutHeaderCopiesErasesNoNewCustomer() {
        FaultScript.runWithoutCustomer(ScaleSimulation.createTopology(1, 1), ShardSettings.DEFAULT, script -> {
            List<Backup> older = takeBackups(script);
            createCustomer(script, "old");
            checkErasureFinishes(script, EU);
            List<Backup> newer = replaceHistory(script, older);
            createCustomer(script, "new");
            Backup complete = takeBackups(script).get(BR);
            Runnable endLoss = RegionRecoveryTest.restoreSnapshots(
                    script, US, newer.get(US).snapshots(), true);
            script.waitUntil(
                    () -> script.listGroups(script.getNode(US, 0)).stream().anyMatch(GroupStatus::getReconciling));
            // us cannot reconcile without the inventory of eu, so br reads its notice first.
            script.cutLinks((from, to) -> from.jurisdiction == EU && to.jurisdiction == US);
            script.cluster.environment.events.scheduleMillis(15_000, script::healLinks);

            recoverBackups(script, complete);
            script.recoverJurisdiction(US, endLoss);
            recoverBackups(script, takeBackups(script).get(EU));

            QuarantineSteps.checkAmbiguousErasure(script, EU, "new");
        });
    }

    @Test
    void newCustomerWithSameIdSurvivesConcurrentRecoveryOfErasure() {
        runScript((script, older) -> {
            checkErasureFinishes(script, US);
            List<Backup> newer = replaceHistory(script, older);
            createCustomer(script, "new");

            recoverBackups(script, takeBackups(script).get(EU), newer.get(BR));

            QuarantineSteps.checkAmbiguousErasure(script, EU, "new");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400, 600, 800, 1_200, 2_000})
    void creationDuringRecoveryLeavesOneHome(int delayMillis) {
        runScript((script, older) -> {
            Backup newer = replaceHistory(script, older).get(US);
            Runnable endLoss = RegionRecoveryTest.restoreSnapshots(script, US, newer.snapshots(), true);
            script.waitUntil(
                    () -> script.listGroups(script.getNode(US, 0)).stream().anyMatch(GroupStatus::getReconciling));
            script.runForMillis(delayMillis);

            boolean isCreated = script.call(EU, script.createCustomer(1)).hasPlacement();
            script.recoverJurisdiction(US, endLoss);

            script.write(isCreated ? EU : US, "key", "new");
            assertThat(getHint(script, isCreated ? US : EU)).isEqualTo(isCreated ? "eu" : "us");
        });
    }

    /** Runs {@code steps} with a customer that has moved from eu to us, and the backups from before its creation. */
    static void runScript(BiConsumer<FaultScript, List<Backup>> steps) {
        FaultScript.runWithoutCustomer(ScaleSimulation.createTopology(1, 1), ShardSettings.DEFAULT, script -> {
            List<Backup> older = takeBackups(script);
            createCustomer(script, "old");
            moveCustomer(script, EU, US);
            steps.accept(script, older);
        });
    }

    static void createCustomer(FaultScript script, String value) {
        assertThat(script.call(EU, script.createCustomer(0)).hasPlacement()).isTrue();
        script.write(EU, "key", value);
    }

    /** Recovers all jurisdictions from {@code older}, and returns the backups of the state that this replaces. */
    static List<Backup> replaceHistory(FaultScript script, List<Backup> older) {
        List<Backup> newer = takeBackups(script);
        recoverBackups(script, older.toArray(Backup[]::new));
        return newer;
    }

    private static void checkIdIsInUse(FaultScript script) {
        assertThat(script.call(EU, script.createCustomer(0)).getFailure().getCode())
                .isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_EXISTS);
    }
}

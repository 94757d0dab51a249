package io.domicile.testing.simulation;

import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_UNPROVEN_COPY;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.recoverBackups;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.takeBackups;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.LegalHold;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.testing.KnownBugException;
import io.domicile.testing.simulation.ForgottenMoveRecoveryTest.Backup;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A recovery enforces the legal holds and purges of the lost history. */
class HoldAndPurgeRecoveryTest {
    @Test
    void lostHoldOutlastsRemovalOfRestoredOne() {
        FaultScript.run(script -> {
            putHold(script, "first");
            Backup backup = takeBackups(script).get(EU);
            putHold(script, "second");

            recoverBackups(script, backup);

            removeHold(script, EU, "first");
            assertThat(listHoldNames(script, EU)).containsExactly("recovered");
            assertThat(tryErase(script, EU)).isEqualTo(FailureCode.FAILURE_CODE_HOLD_ACTIVE);
        });
    }

    @Test
    void restoredHoldGetsNoSecondName() {
        FaultScript.run(script -> {
            putHold(script, "first");

            recoverBackups(script, takeBackups(script).get(EU));

            assertThat(listHoldNames(script, EU)).containsExactly("first");
        });
    }

    @Test
    void lostArrivalKeepsHoldWithoutAuditLogs() {
        FaultScript.run(script -> {
            loseArrivalUnderHold(script);

            assertThat(listHoldNames(script, US)).containsExactly("recovered");
            assertThat(tryErase(script, US)).isEqualTo(FailureCode.FAILURE_CODE_HOLD_ACTIVE);
        });
    }

    @Test
    void erasesLostCustomerAfterRemovalOfHoldWithoutRestore() {
        FaultScript.run(script -> {
            loseArrivalUnderHold(script);
            LegalHold.Builder hold =
                    LegalHold.newBuilder().setName(listHoldNames(script, US).getFirst());

            Response removal =
                    sendRequest(script, US, script.customer.createRequest().setRemoveHold(hold));

            assertThat(removal).matches(Response::hasPlacement);
            ForgottenMoveRecoveryTest.checkErasureFinishes(script, US);
        });
    }

    /** The edit makes a source report no hold of a departed customer, as after a move by release 0.4.0. */
    @Test
    @ExpectedToFail(value = "Release 0.4.0 forgets a hold at the cutover", withExceptions = KnownBugException.class)
    void lostArrivalFromPreviousReleaseKeepsHold(@TempDir Path workDirectory) throws Throwable {
        PlantedBug.Edit edit = new PlantedBug.Edit(
                "core.recovery.InventoryResponder", "if (placement.getHasHolds() &&", "if (false &&");

        MutatedProduct.loadTestMethod(getClass(), "eraseLostArrivalUnderHold", workDirectory, edit)
                .call();
    }

    private void eraseLostArrivalUnderHold() {
        FaultScript.run(script -> {
            loseArrivalUnderHold(script);

            Response erasure = sendRequest(script, US, TransferScript.createMove(script.customer, ""));

            KnownBugException.throwIf(erasure.hasMove(), "the erasure has started");
        });
    }

    @Test
    void lostArrivalKeepsHoldIfSourceHasForgottenMove() {
        FaultScript.run(script -> {
            putHold(script, "first");
            List<Backup> backups = takeBackups(script);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            recoverBackups(script, backups.get(EU));

            recoverBackups(script, backups.get(US));

            assertThat(listHoldNames(script, US)).containsExactly("recovered");
        });
    }

    @Test
    void lostArrivalHasNoHoldAfterAuditedRemoval() {
        FaultScript.run(script -> {
            putHold(script, "first");
            Backup backup = takeBackups(script).get(US);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            removeHold(script, US, "first");

            recoverBackups(script, backup);

            assertThat(listHoldNames(script, US)).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void quarantinesCustomerOnlyIfCopiesPrecedePurge(boolean precedesPurge) {
        FaultScript.run(script -> {
            Backup earlier = takeBackups(script).get(EU);
            int attempt = PurgeAndHoldTest.startPurge(script);
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
            operator.purges.add(new MoveId(script.customer.digest(), attempt));

            recoverBackups(script, precedesPurge ? earlier : takeBackups(script).get(EU));

            assertThat(operator.listQuarantined(QUARANTINE_REASON_UNPROVEN_COPY))
                    .hasSize(precedesPurge ? 1 : 0);
        });
    }

    private static void loseArrivalUnderHold(FaultScript script) {
        putHold(script, "first");
        Backup backup = takeBackups(script).get(US);
        script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
        recoverBackups(script, backup);
    }

    private static void putHold(FaultScript script, String name) {
        editHolds(
                script,
                EU,
                script.customer
                        .createRequest()
                        .setPutHold(LegalHold.newBuilder().setName(name)));
    }

    private static void removeHold(FaultScript script, int jurisdiction, String name) {
        editHolds(
                script,
                jurisdiction,
                script.customer
                        .createRequest()
                        .setRemoveHold(LegalHold.newBuilder().setName(name)));
    }

    /** Gives the result to the operator of {@code jurisdiction}, as its audit log would. */
    private static void editHolds(FaultScript script, int jurisdiction, Request.Builder request) {
        Response response = sendRequest(script, jurisdiction, request);
        assertThat(response).matches(Response::hasPlacement);
        script.cluster
                .getRecoveryOperator(jurisdiction)
                .holdStates
                .put(script.customer.digest(), response.getPlacement().getHolds());
    }

    private static List<String> listHoldNames(FaultScript script, int jurisdiction) {
        Response response = sendRequest(
                script, jurisdiction, script.customer.createRequest().setListHolds(Empty.getDefaultInstance()));
        assertThat(response).matches(Response::hasHoldList);
        return response.getHoldList().getHoldsList().stream()
                .map(LegalHold::getName)
                .toList();
    }

    private static FailureCode tryErase(FaultScript script, int jurisdiction) {
        return sendRequest(script, jurisdiction, TransferScript.createMove(script.customer, ""))
                .getFailure()
                .getCode();
    }

    private static Response sendRequest(FaultScript script, int jurisdiction, Request.Builder request) {
        return script.await(script.startUnrecordedCall(jurisdiction, request.build()));
    }
}

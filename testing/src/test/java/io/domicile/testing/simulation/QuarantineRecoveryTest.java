package io.domicile.testing.simulation;

import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_AMBIGUOUS_ERASURE;
import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_DUPLICATE_ID;
import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_UNDONE_MOVE;
import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_UNPROVEN_COPY;
import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.ForgottenCreationRecoveryTest.createCustomer;
import static io.domicile.testing.simulation.ForgottenCreationRecoveryTest.replaceHistory;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.checkErasureFinishes;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.recoverBackups;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.takeBackups;
import static io.domicile.testing.simulation.LostArrivalRecoveryTest.getHint;
import static io.domicile.testing.simulation.QuarantineSteps.checkQuarantine;
import static io.domicile.testing.simulation.QuarantineSteps.eraseDuplicate;
import static io.domicile.testing.simulation.QuarantineSteps.releaseCustomer;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveReference;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.testing.simulation.ForgottenMoveRecoveryTest.Backup;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery has no proof to serve or to erase restored records, and an operator decides. */
class QuarantineRecoveryTest {
    @Test
    void duplicateOutlastsRestartsAndRecoveriesUntilItIsErased() {
        runWithDuplicate((script, _) -> {
            restartNodes(script, US);
            recoverBackups(script, takeBackups(script).get(US));
            recoverBackups(script, takeBackups(script).get(EU));

            eraseDuplicate(script, US, "old");

            script.waitUntil(() -> script.cluster.listNodes(US).stream()
                    .noneMatch(node -> node.getDevice().containsMarker(script.customer)));
            assertThat(script.read(EU, "key")).isEqualTo("new");
        });
    }

    @Test
    void duplicateNeverBecomesSecondHome() {
        runWithDuplicate((script, _) -> {
            assertThat(List.of(
                            QuarantineSteps.createRelease(script.customer),
                            RecoveredHistory.createRestore(script.customer, List.of()),
                            QuarantineSteps.createExport(script.customer, false)))
                    .map(request -> getFailureCode(script, US, request))
                    .containsOnly(FailureCode.FAILURE_CODE_WRONG_JURISDICTION);
            checkQuarantine(script, US, QUARANTINE_REASON_DUPLICATE_ID);
        });
    }

    @Test
    void commandsForQuarantineRefuseServedCustomer() {
        FaultScript.run(script -> {
            assertThat(List.of(
                            QuarantineSteps.createRelease(script.customer),
                            QuarantineSteps.createDuplicateErasure(script.customer),
                            QuarantineSteps.createExport(script.customer, true)))
                    .map(request -> getFailureCode(script, EU, request))
                    .containsOnly(FailureCode.FAILURE_CODE_CONDITION_FAILED);
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void moveToDuplicateWaitsForItsErasure() {
        runWithDuplicate((script, _) -> {
            int abortedAttempt = script.startMove(EU, US);
            script.runForMillis(5_000);
            script.abortMove(EU, abortedAttempt);
            script.waitForMoveReport(EU, abortedAttempt, MoveState.MOVE_STATE_ABORTED);
            int attempt = script.startMove(EU, US);
            script.runForMillis(5_000);
            assertThat(script.getMove(EU, attempt).getState())
                    .isIn(MoveState.MOVE_STATE_COPYING, MoveState.MOVE_STATE_CUTTING_OVER);

            eraseDuplicate(script, US, "old");

            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
            assertThat(script.read(US, "key")).isEqualTo("new");
        });
    }

    @Test
    void duplicateCanBeReleasedOnceOtherHomeIsDiscarded() {
        runWithDuplicate((script, older) -> {
            Backup duplicate = takeBackups(script).get(US);
            replaceHistory(script, older);

            recoverBackups(script, duplicate);

            releaseCustomer(script, US, QUARANTINE_REASON_UNPROVEN_COPY);
            assertThat(script.read(US, "key")).isEqualTo("old");
            assertThat(getHint(script, EU)).isEqualTo("us");
        });
    }

    @Test
    void recordsOfEarlierCustomerAreNotServedForLostArrivalOfNewOne() {
        ForgottenCreationRecoveryTest.runScript((script, older) -> {
            List<Backup> newer = replaceHistory(script, older);
            createCustomer(script, "new");
            script.waitForMoveReport(EU, script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            recoverBackups(script, newer.get(US));

            checkQuarantine(script, US, QUARANTINE_REASON_UNPROVEN_COPY);
            checkErasureFinishes(script, US);
        });
    }

    @Test
    void erasureOfNewCustomerDoesNotEraseRestoredOne() {
        ForgottenCreationRecoveryTest.runScript((script, older) -> {
            List<Backup> newer = replaceHistory(script, older);
            createCustomer(script, "new");
            checkErasureFinishes(script, EU);

            recoverBackups(script, newer.get(US));

            QuarantineSteps.checkAmbiguousErasure(script, US, "old");
        });
    }

    @Test
    void erasureOfNewCustomerDoesNotEraseRestoredOneThatNeverMoved() {
        FaultScript.runWithoutCustomer(script -> {
            Backup beforeCreation = takeBackups(script).get(EU);
            createCustomer(script, "old");
            Backup afterCreation = takeBackups(script).get(EU);
            recoverBackups(script, beforeCreation);
            createCustomer(script, "new");
            checkErasureFinishes(script, EU);

            recoverBackups(script, afterCreation);

            QuarantineSteps.checkAmbiguousErasure(script, EU, "old");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureWithoutIncarnationDoesNotEraseEarlierCustomer(boolean hasReceipt) {
        FaultScript.runWithoutCustomer(script -> {
            List<Backup> older = takeBackups(script);
            createCustomer(script, "old");
            List<Backup> newer = replaceHistory(script, older);
            createCustomer(script, "new");
            script.waitForMoveReport(EU, script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            MoveId erasure = checkErasureFinishes(script, US);
            replaceHistory(script, older);
            if (hasReceipt) {
                script.cluster.getRecoveryOperator(EU).foreignErasures.add(erasure);
            } else {
                RecreatedCustomerRecoveryTest.sendErasureNotice(script);
            }

            recoverBackups(script, newer.get(EU));

            checkQuarantine(script, EU, QUARANTINE_REASON_AMBIGUOUS_ERASURE);
            QuarantineSteps.checkAmbiguousErasure(script, EU, "old");
        });
    }

    @Test
    void restoredTombstoneDoesNotDenyLostCustomerWithSameId() {
        ForgottenCreationRecoveryTest.runScript((script, older) -> {
            checkErasureFinishes(script, US);
            List<Backup> newer = replaceHistory(script, older);
            createCustomer(script, "new");
            Backup beforeArrival = takeBackups(script).get(BR);
            script.waitForMoveReport(EU, script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);
            recoverBackups(script, beforeArrival);

            recoverBackups(script, newer.get(US));

            assertThat(getHint(script, US)).isEqualTo("br");
        });
    }

    @Test
    void firstRecoveryRepeatsErasureWithoutIncarnation() {
        FaultScript.run(script -> {
            Backup beforeErasure = takeBackups(script).get(EU);
            RecreatedCustomerRecoveryTest.sendErasureNotice(script);

            recoverBackups(script, beforeErasure);

            assertThat(RegionRecoveryTest.getFailureCode(script, EU))
                    .isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
        });
    }

    @Test
    void laterRecoveryRepeatsErasureThatEarlierOneHasStoredFromReceipt() {
        FaultScript.runWithoutCustomer(script -> {
            List<Backup> older = takeBackups(script);
            createCustomer(script, "erased");
            Backup beforeErasure = takeBackups(script).get(EU);
            script.cluster.getRecoveryOperator(US).foreignErasures.add(checkErasureFinishes(script, EU));
            replaceHistory(script, older);

            recoverBackups(script, beforeErasure);

            assertThat(RegionRecoveryTest.getFailureCode(script, EU))
                    .isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureIsDoneOnlyAfterEveryDiskHasErasedDuplicate(boolean restoresHome) {
        ForgottenCreationRecoveryTest.runScript((script, older) -> {
            List<Backup> newer = replaceHistory(script, older);
            createCustomer(script, "new");
            Backup beforeDuplicate = takeBackups(script).get(EU);
            recoverBackups(script, newer.get(US));
            if (restoresHome) {
                recoverBackups(script, beforeDuplicate);
            }

            int attempt = RegionRecoveryTest.startErasure(script, EU);
            script.runForMillis(15_000);
            assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly("duplicate in us");
            script.getNode(US, 2).holdDown(false);
            script.runForMillis(5_000);
            assertThat(script.call(US, QuarantineSteps.createDuplicateErasure(script.customer))
                            .hasPlacement())
                    .isTrue();
            script.runForMillis(15_000);
            assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly("duplicate in us");
            script.getNode(US, 2).release();

            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
            assertThat(script.cluster.listNodes(US))
                    .noneMatch(node -> node.getDevice().containsMarker(script.customer));
        });
    }

    @Test
    void moveToThirdJurisdictionIsDoneOnlyAfterErasureOfDuplicate() {
        runWithDuplicate((script, _) -> {
            int attempt = script.startMove(EU, BR);
            script.runForMillis(15_000);
            assertThat(script.read(BR, "key")).isEqualTo("new");
            assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly("duplicate in us");

            eraseDuplicate(script, US, "old");

            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void recoveredWitnessesKeepErasureOfQuarantinedCustomer() {
        FaultScript.runWithoutCustomer(script -> {
            createCustomer(script, "erased");
            Backup beforeErasure = takeBackups(script).get(EU);
            recoverBackups(script, beforeErasure);
            checkErasureFinishes(script, EU);
            recoverBackups(script, beforeErasure);
            checkQuarantine(script, EU, QUARANTINE_REASON_AMBIGUOUS_ERASURE);

            recoverBackups(script, takeBackups(script).get(US));
            recoverBackups(script, takeBackups(script).get(BR));
            recoverBackups(script, beforeErasure);

            checkQuarantine(script, EU, QUARANTINE_REASON_AMBIGUOUS_ERASURE);
        });
    }

    @Test
    void statusCountsCustomerAfterRestartUntilItIsErased() {
        runWithUndoneMove(script -> {
            restartNodes(script, EU);
            checkQuarantine(script, EU, QUARANTINE_REASON_UNDONE_MOVE);
            assertThat(script.getHealth().quarantinedCustomerCount()).isOne();

            checkErasureFinishes(script, EU);

            assertThat(script.getHealth().quarantinedCustomerCount()).isZero();
        });
    }

    @Test
    void laterRecoveryKeepsReleaseOfUndoneMove() {
        runWithUndoneMove(script -> {
            QuarantineSteps.releaseUndoneMove(script, EU);

            recoverBackups(script, takeBackups(script).get(EU));

            script.write(EU, "key", "new");
        });
    }

    /** The audit log has the order of a move, but no abort that a legal hold or a failure has caused. */
    @Test
    void servesCustomerWhoseAuditedMoveIsKnownAsAborted() {
        FaultScript.run(script -> {
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            int attempt = script.startMove(EU, US);
            script.call(
                    EU,
                    script.customer
                            .createRequest()
                            .setAbortMove(MoveReference.newBuilder().setAttempt(attempt))
                            .build());
            script.healLinks();
            script.waitForMove(attempt, MoveState.MOVE_STATE_ABORTED);
            script.runForMillis(500);
            script.cluster.getRecoveryOperator(EU).movesAbroad.add(new MoveId(script.customer.digest(), attempt));

            recoverBackups(script, takeBackups(script).get(EU));

            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    /** Runs {@code steps} with a new customer in eu, the records of an earlier one in us, and backups from before both. */
    private static void runWithDuplicate(BiConsumer<FaultScript, List<Backup>> steps) {
        ForgottenCreationRecoveryTest.runScript((script, older) -> {
            List<Backup> newer = replaceHistory(script, older);
            createCustomer(script, "new");
            recoverBackups(script, newer.get(US));
            steps.accept(script, older);
        });
    }

    private static void runWithUndoneMove(Consumer<FaultScript> steps) {
        FaultScript.run(script -> {
            Backup beforeMove = takeBackups(script).get(EU);
            script.cluster
                    .getRecoveryOperator(EU)
                    .movesAbroad
                    .add(LostArrivalRecoveryTest.moveAndLoseArrival(script, EU));
            recoverBackups(script, beforeMove);
            steps.accept(script);
        });
    }

    private static void restartNodes(FaultScript script, int jurisdiction) {
        script.cluster.listNodes(jurisdiction).forEach(node -> node.crash(true));
        script.waitUntilSettled();
    }

    private static FailureCode getFailureCode(FaultScript script, int jurisdiction, Request request) {
        return script.call(jurisdiction, request).getFailure().getCode();
    }
}

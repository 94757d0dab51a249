package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.takeBackups;
import static io.domicile.testing.simulation.RegionRecoveryTest.eraseCustomer;
import static io.domicile.testing.simulation.RegionRecoveryTest.restoreSnapshots;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.domicile.core.recovery.Attestation;
import io.domicile.core.recovery.AttestationCheck.RefusedException;
import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.testing.KnownBugException;
import io.domicile.testing.simulation.ForgottenMoveRecoveryTest.Backup;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code region recover} refuses to guess what no surviving state proves. */
class RecoveryAttestationTest {
    private static final String NUMBER_OPTION = "--highest-recovery";
    private static final String WAIVER_OPTION = "--accept-lost-erasures";

    @Test
    void needsNoAttestationBesideServingJurisdictions() {
        FaultScript.run(script -> {
            Backup backup = takeBackups(script).get(EU);
            eraseCustomer(script, EU);
            Runnable endLoss = restoreBackups(script, List.of(backup));

            startRecovery(script, EU, Attestation.NONE);
            script.recoverJurisdiction(EU, endLoss);

            assertThat(script.call(EU, script.createGet("key")).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
        });
    }

    @Test
    void refusesEveryRestoredJurisdictionAlthoughOthersHaveStartedTheirRecoveries() {
        FaultScript.run(script -> {
            Runnable endLoss = restoreBackups(script, takeBackups(script));

            for (int jurisdiction : List.of(EU, US, BR)) {
                assertThat(requireRefusal(script, jurisdiction)).contains(NUMBER_OPTION, WAIVER_OPTION);
                startRecovery(script, jurisdiction, new Attestation(OptionalInt.of(0), false, true, true, List.of()));
            }
            script.recoverJurisdiction(EU, endLoss);

            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void needsErasureFilesIfOnlyWitnessIsRestoredToo() {
        FaultScript.run(script -> {
            List<Backup> backups = takeBackups(script).subList(EU, BR);
            script.cluster.listNodes(BR).forEach(node -> node.holdDown(false));
            eraseCustomer(script, EU);
            Runnable endLoss = restoreBackups(script, backups);
            script.cluster.listNodes(BR).forEach(SimulatedNode::release);

            assertThat(requireRefusal(script, EU))
                    .contains("do not serve: us.", WAIVER_OPTION)
                    .doesNotContain(NUMBER_OPTION);

            script.cluster.getRecoveryOperator(EU).erasures.add(new MoveId(script.customer.digest(), 1));
            script.cluster.getRecoveryOperator(US).start();
            script.recoverJurisdiction(EU, endLoss);
            assertThat(script.call(EU, script.createGet("key")).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
        });
    }

    @Test
    @ExpectedToFail(value = "A recovery cannot detect a missing receipt", withExceptions = KnownBugException.class)
    void servesNoErasedCustomerWhoseReceiptIsMissing() {
        FaultScript.run(script -> {
            List<Backup> backups = takeBackups(script);
            eraseCustomer(script, EU);
            Runnable endLoss = restoreBackups(script, backups);

            for (int jurisdiction : List.of(EU, US, BR)) {
                startRecovery(script, jurisdiction, new Attestation(OptionalInt.of(0), true, false));
            }
            script.recoverJurisdiction(EU, endLoss);

            KnownBugException.throwIf(
                    script.call(EU, script.createGet("key")).hasTransaction(), "eu serves the erased customer");
        });
    }

    @Test
    void ignoresSurveyFromBeforeRestoreOfOtherJurisdictions() {
        FaultScript.run(script -> {
            List<Backup> backups = takeBackups(script);
            restoreBackups(script, List.of(backups.get(EU)));
            RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
            script.cluster.listNodes(EU).forEach(node -> operator.sendOrder(node, ForcedRebuild.getDefaultInstance()));
            script.runForMillis(1_000);
            assertThat(operator.listReports()
                            .getFirst()
                            .status()
                            .getRecovery()
                            .getServingJurisdictionsOrThrow(0)
                            .getNamesList())
                    .containsExactly("br", "us");

            restoreBackups(script, List.of(backups.get(US), backups.get(BR)));

            assertThat(requireRefusal(script, EU)).contains(NUMBER_OPTION, WAIVER_OPTION);
        });
    }

    static Runnable restoreBackups(FaultScript script, List<Backup> backups) {
        List<Runnable> lossEnds = backups.stream()
                .map(backup -> restoreSnapshots(script, backup.jurisdiction(), backup.snapshots(), true))
                .toList();
        script.runForMillis(5_000);
        return () -> lossEnds.forEach(Runnable::run);
    }

    /** Returns the message with which a run without an attestation fails before any shard has stored an order. */
    private static String requireRefusal(FaultScript script, int jurisdiction) {
        RefusedException refusal = catchThrowableOfType(
                RefusedException.class, () -> startRecovery(script, jurisdiction, Attestation.NONE));
        assertThat(refusal).as("refusal").isNotNull();
        assertThat(script.cluster.getRecoveryOperator(jurisdiction).listReports())
                .allMatch(report -> report.status().getRecovery().getOrderedIncarnation() == 0);
        return refusal.getMessage();
    }

    /** Sends the orders of one run, with a {@code cluster.json} that shows no recovery, until every shard has started it. */
    static void startRecovery(FaultScript script, int jurisdiction, Attestation attestation) {
        startRecovery(script, jurisdiction, attestation, script.getNowMillis());
    }

    static void startRecovery(FaultScript script, int jurisdiction, Attestation attestation, long recoveryId) {
        RecoveryOperator operator = script.cluster.getRecoveryOperator(jurisdiction);
        List<String> others = new ArrayList<>(Scenario.JURISDICTIONS);
        others.remove(jurisdiction);
        RecoveryProcedure run = new RecoveryProcedure(others, recoveryId);
        run.setAttestation(attestation);
        script.waitUntil(() -> {
            ForcedRebuild order = run.planOrder(script.cluster.scenario.topology(), operator.listReports());
            if (order != null) {
                script.cluster.listNodes(jurisdiction).forEach(node -> operator.sendOrder(node, order));
            }
            script.runForMillis(RecoveryOperator.POLL_MILLIS);
            return operator.listReports().stream()
                    .allMatch(report -> report.status().getRecovery().getStarted());
        });
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.TransactionAudit;
import io.domicile.testing.simulation.ForgottenMoveRecoveryTest.Backup;
import io.domicile.testing.simulation.PlantedBug.Edit;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each script has a recovery that must serve its customer. A product that quarantines it as {@code unproven_copy} fails the check. */
class QuarantineCheckerTest {
    private static final Edit NEEDLESS_QUARANTINE =
            new Edit("core.recovery.RestoredCopy", "if (Quarantine.isDuplicate(resolved)", "if (true");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "recoverAfterFinishedReturn",
                "recoverAfterAnotherLoss",
                "recoverAfterRefusedErasure",
                "recoverAfterDiscardedErasure"
            })
    void rejectsUnprovenCopyWithoutCause(String scriptName, @TempDir Path workDirectory) throws Throwable {
        MutatedProduct.loadTestMethod(getClass(), scriptName, workDirectory).call();

        assertThatThrownBy(MutatedProduct.loadTestMethod(getClass(), scriptName, workDirectory, NEEDLESS_QUARANTINE))
                .hasMessageContaining("needless QUARANTINE_REASON_UNPROVEN_COPY");
    }

    private void recoverAfterFinishedReturn() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            backups.getAgent(EU).stop(false);
            Backup backup = ForgottenMoveRecoveryTest.takeBackups(script).get(EU);
            backups.getAgent(EU).start();
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            script.waitForMove(script.startMove(US, EU), MoveState.MOVE_STATE_DONE);

            ForgottenMoveRecoveryTest.recoverBackups(script, backup);
        });
    }

    private void recoverAfterAnotherLoss() {
        FaultScript.run(script -> {
            for (int jurisdiction : new int[] {BR, EU}) {
                ForgottenMoveRecoveryTest.recoverBackups(
                        script, ForgottenMoveRecoveryTest.takeBackups(script).get(jurisdiction));
            }
        });
    }

    /** The copies follow the entry's replacement by a later leader. */
    private void recoverAfterDiscardedErasure() {
        FaultScript.run(script -> {
            DiscardedErasureRecoveryTest.logErasureInIsolation(script);
            script.getNode(EU, 0).release();
            script.waitUntilSettled();
            script.write(EU, "key", "later");
            ForgottenMoveRecoveryTest.recoverBackups(
                    script, ForgottenMoveRecoveryTest.takeBackups(script).get(EU));
        });
    }

    @Test
    void rejectsQuarantineAbroadWithoutFinding() {
        assertThatThrownBy(() -> TransferScript.run(transfers -> {
                    FaultScript script = transfers.script;
                    transfers.pay(10, "");
                    script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
                    ForgottenMoveRecoveryTest.recoverBackups(
                            script,
                            ForgottenMoveRecoveryTest.takeBackups(script).get(EU));

                    script.await(script.startUnrecordedCall(
                            US,
                            transfers
                                    .payee
                                    .createRequest()
                                    .setTransactionAudit(
                                            TransactionAudit.newBuilder().setQuarantine(true))
                                    .build()));
                }))
                .hasMessageContaining("needless QUARANTINE_REASON_PARTIAL_TRANSACTION");
    }

    private void recoverAfterRefusedErasure() {
        FaultScript.run(script -> {
            script.await(script.startUnrecordedCall(
                    US, TransferScript.createMove(script.customer, "").build()));

            ForgottenMoveRecoveryTest.recoverBackups(
                    script, ForgottenMoveRecoveryTest.takeBackups(script).get(EU));
        });
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.testing.simulation.SimulatedRestoreCommand.Result;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code backup restore --if-version} fails after a write, and not after a declined transaction, which raises the version too. */
class ConditionalRestoreTest {
    private static final long BALANCE = 10;

    @ParameterizedTest
    @ValueSource(strings = {"", "key"})
    void restoresAfterDeclinedTransaction(String idempotencyKey) {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            SimulatedRestoreCommand command = createCommand(backups, 5);
            declineTransaction(transfers, idempotencyKey);
            declineTransaction(transfers, "");

            assertThat(restorePayee(transfers, command)).isEqualTo(Result.RESTORED);
            assertThat(transfers.findBalance(EU, transfers.payee)).contains(BALANCE);
        });
    }

    @Test
    void failsAfterWriteBetweenDeclinedTransactions() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            SimulatedRestoreCommand command = createCommand(backups, 5);
            declineTransaction(transfers, "first");
            addToPayee(transfers, 1);
            declineTransaction(transfers, "second");

            assertThat(restorePayee(transfers, command)).isEqualTo(Result.FAILED);
            assertThat(transfers.findBalance(EU, transfers.payee)).contains(BALANCE + 6);
        });
    }

    /** The records equal those of the backup, and the agent has not read the writes yet. */
    @Test
    void failsAfterWritesThatCancelOut() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            SimulatedRestoreCommand command = createCommand(backups, 0);

            Result result = command.restoreCustomers(List.of(transfers.payee), () -> {
                addToPayee(transfers, 1);
                addToPayee(transfers, -1);
            });

            assertThat(result).isEqualTo(Result.FAILED);
        });
    }

    /** Returns a restore of the payee that requires its version after a write of {@code undoneAmount}, unless that is 0. */
    private static SimulatedRestoreCommand createCommand(BackupScript backups, long undoneAmount) {
        TransferScript transfers = backups.transfers;
        addToPayee(transfers, BALANCE);
        long time = backups.waitForRestorePoint(EU);
        if (undoneAmount != 0) {
            addToPayee(transfers, undoneAmount);
        }
        SimulatedRestoreCommand command = new SimulatedRestoreCommand(
                backups.script.cluster,
                backups.script.clusterSecret,
                backups.getAgent(EU),
                time,
                new SplittableRandom(1));
        command.requireVersion(transfers.getHeader(transfers.payee).getVersion());
        return command;
    }

    private static Result restorePayee(TransferScript transfers, SimulatedRestoreCommand command) {
        return command.restoreCustomers(List.of(transfers.payee), () -> {});
    }

    private static void addToPayee(TransferScript transfers, long amount) {
        assertThat(transfers
                        .call(EU, transfers.payee, TransferScript.createAdd(transfers.payee, amount))
                        .hasFailure())
                .isFalse();
    }

    /** The payee has the first part, and stores the result. The payer's balance cannot become negative. */
    private static void declineTransaction(TransferScript transfers, String idempotencyKey) {
        long version = transfers.getHeader(transfers.payee).getVersion();
        List<Request.Builder> parts = List.of(
                TransferScript.createAdd(transfers.payee, 1_000), TransferScript.createAdd(transfers.payer, -1_000));
        assertThat(transfers.transact(idempotencyKey, parts).failure().getCode())
                .isEqualTo(FailureCode.FAILURE_CODE_CONDITION_FAILED);
        transfers.script.runForMillis(1_000);
        assertThat(transfers.getHeader(transfers.payee).getVersion()).isGreaterThan(version);
    }
}

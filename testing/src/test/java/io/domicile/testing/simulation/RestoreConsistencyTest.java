package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.backup.RestoreAudit;
import io.domicile.protocol.wire.MoveState;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A restore from a backup names the customers without whom it would leave a part of a transaction, and no others. */
class RestoreConsistencyTest {
    @Test
    void namesCounterpartOfUndonePart() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            long timeBefore = backups.waitForRestorePoint(EU);
            transfers.pay(10, "");
            long timeAfter = backups.waitForRestorePoint(EU);

            assertThat(auditRestore(backups, timeBefore, transfers.payee))
                    .singleElement()
                    .asString()
                    .endsWith("with " + transfers.payer.id());
            assertThat(auditRestore(backups, timeBefore, transfers.payee, transfers.payer))
                    .isEmpty();
            assertThat(auditRestore(backups, timeAfter, transfers.payee)).isEmpty();
        });
    }

    @Test
    void comparesWithEarlierRestores() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            long timeBefore = backups.waitForRestorePoint(EU);
            transfers.pay(10, "");
            long timeAfter = backups.waitForRestorePoint(EU);
            backups.restoreCustomer(transfers.payer, timeBefore);
            backups.waitForRestorePoint(EU);
            assertThat(auditRestore(backups, timeBefore, transfers.payee)).isEmpty();

            backups.restoreCustomer(transfers.payee, timeBefore);
            backups.waitForRestorePoint(EU);

            assertThat(auditRestore(backups, timeBefore, transfers.payee)).isEmpty();
            assertThat(auditRestore(backups, timeAfter, transfers.payee)).hasSize(1);
        });
    }

    @Test
    void namesReaderOnlyIfItHasIdempotencyKey() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            Customer reader = backups.script.neighbors.getFirst();
            for (String key : List.of("", "key")) {
                long time = backups.waitForRestorePoint(EU);
                transfers.transact(
                        key,
                        List.of(
                                TransferScript.createRead(reader),
                                TransferScript.createAdd(transfers.payer, -10),
                                TransferScript.createAdd(transfers.payee, 10)));
                backups.waitForRestorePoint(EU);

                assertThat(auditRestore(backups, time, transfers.payer, transfers.payee))
                        .hasSize(key.isEmpty() ? 0 : 2)
                        .allMatch(transaction -> transaction.endsWith("with " + reader.id()));
            }
        });
    }

    @Test
    void namesCounterpartWhoHasLeft() {
        BackupScript.run(backups -> {
            long time = backups.waitForRestorePoint(EU);
            backups.transfers.pay(10, "");
            backups.script.waitForMove(backups.script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            backups.waitForRestorePoint(EU);

            assertThat(auditRestore(backups, time, backups.transfers.payer))
                    .singleElement()
                    .asString()
                    .contains(backups.transfers.payee.digest().toString());
        });
    }

    @Test
    void namesOnlyPartsThatSeedHasLost() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            transfers.pay(10, "");
            long seedTime = backups.waitForRestorePoint(EU);
            transfers.pay(10, "");
            long lostTime = backups.waitForRestorePoint(EU);
            backups.restoreJurisdiction(EU, seedTime);
            long laterTime = backups.waitForRestorePoint(EU);

            assertThat(auditRestore(backups, lostTime, transfers.payee)).hasSize(1);
            assertThat(auditRestore(backups, lostTime, transfers.payee, transfers.payer))
                    .isEmpty();
            assertThat(auditRestore(backups, laterTime, transfers.payee)).isEmpty();
        });
    }

    @Test
    void reportsPartWithoutLinkUntilSnapshotBringsIt() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            backups.omitLinks();
            long time = backups.waitForRestorePoint(EU);
            backups.script.write(EU, "key", "is no part");
            backups.waitForRestorePoint(EU);
            assertThat(auditRestore(backups, time, transfers.payee)).isEmpty();
            transfers.pay(10, "");
            backups.waitForRestorePoint(EU);
            assertThat(auditRestore(backups, time, transfers.payee, transfers.payer))
                    .hasSize(2)
                    .allMatch(transaction -> transaction.contains("does not name"));

            backups.getAgent(EU).pageEditor = page -> page;
            backups.script.waitUntil(() -> auditRestore(backups, time, transfers.payee, transfers.payer)
                    .isEmpty());

            assertThat(auditRestore(backups, time, transfers.payee))
                    .singleElement()
                    .asString()
                    .endsWith("with " + transfers.payer.id());
        });
    }

    private static List<String> auditRestore(BackupScript backups, long time, Customer... customers) {
        SimulatedBackupAgent agent = backups.getAgent(EU);
        RestoreAudit audit = new RestoreAudit(
                agent.createPageSource(),
                time,
                Stream.of(customers).map(Customer::digest).collect(Collectors.toSet()));
        return Stream.of(customers)
                .flatMap(customer ->
                        audit.auditCustomer(agent.readCustomer(customer.digest(), time)).transactions().stream())
                .toList();
    }
}

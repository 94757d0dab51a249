package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.core.backup.BackupException;
import io.domicile.core.backup.SeedAudit;
import io.domicile.core.backup.ShardSeeder;
import io.domicile.protocol.HybridTimes;
import io.domicile.protocol.wire.BackupPage;
import io.domicile.testing.simulation.SimulatedRestoreCommand.Result;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** An agent reads only one part of a transfer, and a recovery then loses both. No seed or restore may bring back that part alone. */
class RecoveryGapTest {
    /** {@code lostTime} follows the transfer, and {@code restorePoint} is the last one before the recovery. */
    private record Loss(long restorePoint, long lostTime) {}

    @Test
    void refusesSeedTimeAfterLastRestorePointOfLostHistory() {
        BackupScript.run(backups -> {
            Loss loss = loseTransfer(backups, backups.transfers.payer, () -> {});

            assertThatThrownBy(() -> auditSeed(backups, backups.getAgent(EU).createPageSource(), loss.lostTime))
                    .isInstanceOf(BackupException.class)
                    .hasMessageContaining("use --at " + HybridTimes.formatTime(loss.restorePoint));

            backups.restoreJurisdiction(EU, loss.restorePoint);
            assertThat(backups.transfers.findTotal(EU)).contains(TransferScript.INITIAL_BALANCE);
        });
    }

    @Test
    void quarantinesCustomerWithUnreadPartIfGapIsNotRecorded() {
        BackupScript.run(backups -> {
            Loss loss = loseTransfer(backups, backups.transfers.payer, () -> {});

            assertThat(auditSeed(backups, omitGaps(backups), loss.lostTime))
                    .contains(backups.transfers.payer.digest().toString());
            assertThat(auditSeed(backups, omitGaps(backups), loss.restorePoint)).isEmpty();
            assertThat(auditSeed(backups, omitGaps(backups), backups.waitForRestorePoint(EU)))
                    .isEmpty();
        });
    }

    @Test
    void quarantinesCounterpartOfUnreadCustomerIfGapIsNotRecorded() {
        BackupScript.runWithoutPayee(backups -> {
            backups.waitForRestorePoint(EU);
            Loss loss = loseTransfer(backups, backups.transfers.payee, backups.script::initializeCustomer);

            assertThat(auditSeed(backups, omitGaps(backups), loss.lostTime))
                    .contains(backups.transfers.payer.digest().toString());
        });
    }

    /** Wrong clocks can date the snapshots after a recovery among the states before it. The page source imitates that. */
    @Test
    void refusesSeedWithExactStatesOfTwoIncarnations() {
        BackupScript.run(backups -> {
            Loss loss = loseTransfer(backups, backups.transfers.payer, () -> {});
            long laterTime = backups.waitForRestorePoint(EU);
            var topology = backups.script.cluster.maps.getTopology();
            long payerDigestHigh = topology.getFirstDigest(topology.getPartition(backups.transfers.payer.digest()))
                    .high();
            ShardSeeder.PageSource mixedSource = query -> omitGaps(backups)
                    .requestPage(
                            query.getDigestHigh() == payerDigestHigh
                                    ? query.toBuilder().setTime(laterTime).build()
                                    : query);

            assertThatThrownBy(() -> auditSeed(backups, mixedSource, loss.lostTime))
                    .isInstanceOf(BackupException.class)
                    .hasMessageContaining("before and after a recovery");
        });
    }

    @Test
    void refusesRestoreOfPartWhoseCounterpartWasNotRead() {
        BackupScript.run(backups -> {
            Loss loss = loseTransfer(backups, backups.transfers.payer, () -> {});
            var command = new SimulatedRestoreCommand(
                    backups.script.cluster,
                    backups.script.clusterSecret,
                    backups.getAgent(EU),
                    loss.lostTime,
                    new SplittableRandom(1));

            assertThat(command.restoreCustomers(List.of(backups.transfers.payee), () -> {}))
                    .isEqualTo(Result.PARTIAL_TRANSACTION);
            assertThat(backups.transfers.findTotal(EU)).contains(TransferScript.INITIAL_BALANCE);
        });
    }

    /** The agent reads nothing of the partition of {@code unreadCustomer} from {@code preparation} until the recovery. */
    private static Loss loseTransfer(BackupScript backups, Customer unreadCustomer, Runnable preparation) {
        SimulatedBackupAgent agent = backups.getAgent(EU);
        agent.stalledPartition = backups.script.cluster.scenario.topology().getPartition(unreadCustomer.digest());
        backups.script.runForMillis(2_000);
        preparation.run();
        assertThat(backups.transfers.pay(10, "").results()).hasSize(2);
        long lostTime = backups.takeTime(EU);
        backups.script.runForMillis(2_000);
        long restorePoint = agent.createReport().getRestorePoint();
        backups.restoreJurisdiction(EU, restorePoint);
        agent.stalledPartition = -1;
        agent.stop(/* losesPower= */ false);
        agent.start();
        backups.waitForRestorePoint(EU);
        return new Loss(restorePoint, lostTime);
    }

    /** Answers like a repository in which release 0.5.0 has followed the recovery. */
    private static ShardSeeder.PageSource omitGaps(BackupScript backups) {
        return query -> () -> {
            BackupPage page =
                    backups.getAgent(EU).createPageSource().requestPage(query).get();
            return page.toBuilder().clearRecoveryGap().build();
        };
    }

    /** Returns the digests that the seed would quarantine. */
    private static List<String> auditSeed(BackupScript backups, ShardSeeder.PageSource source, long time) {
        return SeedAudit.auditBackup(
                        backups.script.cluster.maps.getTopology(), backups.getAgent(EU).backup, source, time)
                .listFindings()
                .stream()
                .map(SeedAudit.Finding::digest)
                .toList();
    }
}

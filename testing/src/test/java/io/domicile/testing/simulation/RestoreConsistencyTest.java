package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.backup.RestoreAudit;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.storage.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore from a backup names the customers without whom it would leave a part of a transaction, and no others. */
class RestoreConsistencyTest {
    private static final long COMMAND_NONCE = 7;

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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undoesPaymentToCustomerCreatedAfterRestoreTime(boolean followsRecovery) {
        BackupScript.runWithoutPayee(backups -> {
            TransferScript transfers = backups.transfers;
            if (followsRecovery) {
                backups.restoreJurisdiction(EU, backups.waitForRestorePoint(EU));
                backups.waitForRestorePoint(EU);
            }
            long time = backups.waitForRestorePoint(EU);
            backups.script.initializeCustomer();
            transfers.pay(10, "");
            var command = new SimulatedRestoreCommand(
                    backups.script.cluster,
                    backups.script.clusterSecret,
                    backups.getAgent(EU),
                    time,
                    new SplittableRandom(1));

            assertThat(command.restoreCustomers(List.of(transfers.payee), () -> {}))
                    .isEqualTo(SimulatedRestoreCommand.Result.PARTIAL_TRANSACTION);
            assertThat(auditRestore(backups, time, transfers.payer, transfers.payee))
                    .isEmpty();
            backups.restoreCustomer(transfers.payer, time);
            assertThat(command.restoreCustomers(List.of(transfers.payee), () -> {}))
                    .isEqualTo(SimulatedRestoreCommand.Result.RESTORED);

            assertThat(transfers.findBalance(EU, transfers.payer)).contains(TransferScript.INITIAL_BALANCE);
            assertThat(transfers.findTotal(EU)).contains(TransferScript.INITIAL_BALANCE);
            assertThat(backups.readExactValues(EU, backups.waitForRestorePoint(EU)))
                    .isEmpty();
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

    /** The retention is one hour. At the end, it has the seed, and not the transfer. */
    @Test
    void namesCounterpartOfLostTransferFromBeforeRetention() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            long timeBefore = backups.waitForRestorePoint(EU);
            transfers.pay(10, "");
            transfers.call(EU, transfers.payee, TransferScript.createAdd(transfers.payee, 1));
            passMinutes(backups, 50);
            long timeAfter = backups.waitForRestorePoint(EU);
            backups.restoreJurisdiction(EU, timeBefore);

            passMinutes(backups, 20);
            passMinutes(backups, 20);

            assertThat(auditRestore(backups, timeAfter, transfers.payee))
                    .singleElement()
                    .asString()
                    .endsWith("with " + transfers.payer.id());
        });
    }

    /** The purge drops the payee's snapshot that shows the loss. */
    @Test
    void namesPurgedCounterpartWhosePartFirstOfTwoRecoveriesHasLost() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            long timeBefore = backups.waitForRestorePoint(EU);
            transfers.pay(10, "");
            long timeAfter = backups.waitForRestorePoint(EU);
            backups.restoreJurisdiction(EU, timeBefore);
            transfers.call(EU, transfers.payee, TransferScript.createAdd(transfers.payee, 1));
            backups.restoreJurisdiction(EU, backups.waitForRestorePoint(EU));
            backups.waitForRestorePoint(EU);

            SeedConsistencyTest.purgePayee(backups);

            assertThat(auditRestore(backups, timeAfter, transfers.payer)).hasSize(1);
        });
    }

    @Test
    void refusesRestoreUntilAgentHasCaughtUpWithRecovery() {
        BackupScript.runWithoutPayee(backups -> {
            FaultScript script = backups.script;
            SimulatedBackupAgent agent = backups.getAgent(EU);
            var snapshots = RegionRecoveryTest.takeSnapshots(script);
            script.initializeCustomer();
            backups.transfers.pay(10, "pay-1");
            long time = backups.waitForRestorePoint(EU);
            agent.device.disk.setCapacityBytes(agent.device.disk.getUsedBytes());
            script.waitUntil(() -> !agent.createReport().getProblem().isEmpty());
            LostArrivalRecoveryTest.recoverFromSnapshots(script, EU, snapshots);
            var command = new SimulatedRestoreCommand(
                    script.cluster, script.clusterSecret, agent, time, new SplittableRandom(1));
            List<Customer> payees = List.of(backups.transfers.payee);

            assertThat(command.restoreCustomers(payees, () -> {})).isEqualTo(SimulatedRestoreCommand.Result.REFUSED);

            agent.device.disk.setCapacityBytes(Long.MAX_VALUE);
            backups.waitForRestorePoint(EU);
            assertThat(command.restoreCustomers(payees, () -> {}))
                    .isEqualTo(SimulatedRestoreCommand.Result.PARTIAL_TRANSACTION);
        });
    }

    /** The nodes list no changes of a refused customer, so nothing but the agent's lag shows the transfer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesDamagedCustomerOnlyIfAgentLags(boolean agentLags) {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            SimulatedBackupAgent agent = backups.getAgent(EU);
            long time = backups.waitForRestorePoint(EU);
            if (agentLags) {
                agent.device.disk.setCapacityBytes(agent.device.disk.getUsedBytes());
                script.waitUntil(() -> !agent.createReport().getProblem().isEmpty());
                assertThat(backups.transfers.pay(10, "pay-1").failure()).isNull();
            }
            FeedTest.damageAllReplicas(script);
            var command = new SimulatedRestoreCommand(
                    script.cluster, script.clusterSecret, agent, time, new SplittableRandom(1));

            assertThat(command.restoreCustomers(List.of(backups.transfers.payee), () -> {}))
                    .isEqualTo(
                            agentLags
                                    ? SimulatedRestoreCommand.Result.PARTIAL_TRANSACTION
                                    : SimulatedRestoreCommand.Result.RESTORED);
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void namesCounterpartWhoHasLeftWithoutItsPart(boolean isLostByRecovery) {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            FaultScript script = backups.script;
            long timeBefore = backups.waitForRestorePoint(EU);
            List<SimulatedDisk.Snapshot> copies = RegionRecoveryTest.takeSnapshots(script, EU);
            transfers.pay(10, "");
            long timeAfter = backups.waitForRestorePoint(EU);
            if (isLostByRecovery) {
                script.recoverJurisdiction(EU, RegionRecoveryTest.restoreSnapshots(script, EU, copies, true));
            } else {
                backups.restoreCustomer(transfers.payer, timeBefore);
                backups.restoreCustomer(transfers.payee, timeBefore);
            }
            transfers.await(script.startUnrecordedCall(
                    EU, TransferScript.createMove(transfers.payee, "us").build()));
            script.runForMillis(10_000);
            assertThat(transfers.findBalance(US, transfers.payee)).contains(0L);
            backups.waitForRestorePoint(EU);

            assertThat(auditRestore(backups, timeAfter, transfers.payer))
                    .singleElement()
                    .asString()
                    .contains(transfers.payee.digest().toString());
        });
    }

    @Test
    void reportsPartThatRetentionHasDroppedAfterItsRestore() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            FaultScript script = backups.script;
            long timeBefore = backups.waitForRestorePoint(EU);
            transfers.pay(10, "");
            script.write(EU, "key", "replaces the part as the newest write");
            passMinutes(backups, 40);
            long timeAfter = backups.waitForRestorePoint(EU);
            backups.restoreCustomer(transfers.payer, timeBefore);
            backups.restoreCustomer(transfers.payee, timeBefore);
            passMinutes(backups, 10);
            long timeRestored = backups.getAgent(EU).createReport().getRestorePoint();

            passMinutes(backups, 30);

            assertThat(auditRestore(backups, timeAfter, transfers.payee))
                    .singleElement()
                    .asString()
                    .contains("does not name");
            assertThat(auditRestore(backups, timeRestored, transfers.payee)).isEmpty();
        });
    }

    /** Each step is shorter than the feed's retention, so the backup gets no gap. */
    private static void passMinutes(BackupScript backups, int minuteCount) {
        for (int minute = 0; minute < minuteCount; minute += 10) {
            TransactionSearchTest.skipTime(backups.script, Duration.ofMinutes(10));
            backups.waitForRestorePoint(EU);
        }
    }

    @Test
    void reportsTimeBetweenRestoresOfTwoParties() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            long timeBefore = backups.waitForRestorePoint(EU);
            transfers.pay(10, "");
            long timeAfter = backups.waitForRestorePoint(EU);
            backups.restoreCustomer(transfers.payer, timeBefore);
            long timeBetween = backups.waitForRestorePoint(EU);
            backups.restoreCustomer(transfers.payee, timeBefore);
            backups.waitForRestorePoint(EU);

            assertThat(auditRestore(backups, timeBetween, transfers.payer, transfers.payee))
                    .singleElement()
                    .asString()
                    .contains("with " + transfers.payer.id(), "use another time");
            assertThat(auditRestore(backups, timeAfter, transfers.payer, transfers.payee))
                    .isEmpty();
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

            BackupHistoryTest.upgradeAgent(backups.getAgent(EU));
            backups.script.waitUntil(() -> auditRestore(backups, time, transfers.payee, transfers.payer)
                    .isEmpty());

            assertThat(auditRestore(backups, time, transfers.payee))
                    .singleElement()
                    .asString()
                    .endsWith("with " + transfers.payer.id());
        });
    }

    @Test
    void reportsTransactionBetweenTwoRestoresOfOneCommand() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            long time = backups.waitForRestorePoint(EU);
            RestoreAudit.Bounds bounds = readBounds(backups);
            backups.restoreCustomer(transfers.payer, time);
            transfers.pay(10, "");
            backups.waitForRestorePoint(EU);

            assertThat(auditRestore(backups, time, bounds, transfers.payee, transfers.payer))
                    .isNotEmpty()
                    .allMatch(transaction -> transaction.endsWith("ran during the command"));
            assertThat(auditRestore(backups, time, transfers.payee, transfers.payer))
                    .isEmpty();
        });
    }

    @Test
    void namesCounterpartWhosePartitionLags() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            SimulatedBackupAgent agent = backups.getAgent(EU);
            long time = backups.waitForRestorePoint(EU);
            agent.stalledPartition = backups.script.cluster.maps.getTopology().getPartition(transfers.payee.digest());
            backups.script.runForMillis(3_000);
            transfers.pay(10, "");
            long startTime = backups.takeTime(EU);
            var bounds = new RestoreAudit.Bounds(agent.createReport().getRestorePoint(), startTime);

            assertThat(auditRestore(backups, time, bounds, transfers.payer))
                    .singleElement()
                    .asString()
                    .endsWith("with " + transfers.payee.id());
        });
    }

    @Test
    void servesNoHalfTransferAfterInterruptedCommand() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            long time = backups.waitForRestorePoint(EU);
            transfers.pay(10, "");
            backups.waitForRestorePoint(EU);
            assertThat(listCounterparts(backups, time)).containsExactly(transfers.payee.digest());

            backups.startRestore(transfers.payer, time, COMMAND_NONCE);

            assertThat(transfers.findTotal(EU)).isEmpty();
            backups.waitForRestorePoint(EU);
            assertThat(auditRestore(backups, time, transfers.payer))
                    .as("a repeat for only the restored customer")
                    .singleElement()
                    .asString()
                    .endsWith("with " + transfers.payee.id());
            assertThat(auditRestore(backups, time, transfers.payer, transfers.payee))
                    .isEmpty();
            assertThat(listCounterparts(backups, time)).containsExactly(transfers.payee.digest());
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void servesNoHalfTransferAfterRecoveryHasLostOneRestore(boolean losesRestore) {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            FaultScript script = backups.script;
            long time = backups.waitForRestorePoint(EU);
            transfers.pay(10, "");
            backups.waitForRestorePoint(EU);
            List<SimulatedDisk.Snapshot> earlierCopies = RegionRecoveryTest.takeSnapshots(script, EU);
            RestoreRecords.Builder payerPart = backups.startRestore(transfers.payer, time, COMMAND_NONCE);
            RestoreRecords.Builder payeePart = backups.startRestore(transfers.payee, time, COMMAND_NONCE);
            backups.sendRestore(
                    transfers.payer,
                    payerPart.addAllCounterpartDigests(Digest.splitHalves(List.of(transfers.payee.digest()))));
            backups.sendRestore(
                    transfers.payee,
                    payeePart.addAllCounterpartDigests(Digest.splitHalves(List.of(transfers.payer.digest()))));
            backups.waitForRestorePoint(EU);
            List<SimulatedDisk.Snapshot> copies =
                    losesRestore ? earlierCopies : RegionRecoveryTest.takeSnapshots(script, EU);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            script.recoverJurisdiction(EU, RegionRecoveryTest.restoreSnapshots(script, EU, copies, true));

            assertThat(transfers.findTotal(US))
                    .isEqualTo(losesRestore ? Optional.empty() : Optional.of(TransferScript.INITIAL_BALANCE));
        });
    }

    /** The unfinished payee refuses the transaction, which aborts the payer's prepared part. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreOfMemberFailsOnlyAfterWrite(boolean hasWrite) {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            long time = backups.waitForRestorePoint(EU);
            transfers.pay(10, "");
            backups.waitForRestorePoint(EU);
            RestoreRecords.Builder part = backups.createRestore(transfers.payer, time);
            backups.startRestore(transfers.payee, time, COMMAND_NONCE);
            if (hasWrite) {
                transfers.call(EU, transfers.payer, TransferScript.createAdd(transfers.payer, 1));
            }
            assertThat(transfers
                            .transact(
                                    "",
                                    List.of(
                                            TransferScript.createRead(transfers.payer),
                                            TransferScript.createRead(transfers.payee)))
                            .failure())
                    .isNotNull();
            backups.script.runForMillis(1_000);
            assertThat(transfers.getHeader(transfers.payer).getVersion()).isGreaterThan(part.getExpectedVersion());

            Response response = transfers.await(backups.script.startUnrecordedCall(
                    transfers.payer.createRequest().setRestoreRecords(part).build()));

            assertThat(response.getFailure().getDetail().contains("written since"))
                    .isEqualTo(hasWrite);
            assertThat(transfers.findBalance(EU, transfers.payer))
                    .contains(hasWrite ? 91L : TransferScript.INITIAL_BALANCE);
        });
    }

    @Test
    void absentAgentKeepsStatesBetweenTwoGroupRestores() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            Customer payee = transfers.payee;
            long time = backups.waitForRestorePoint(EU);
            RestoreRecords.Builder part = backups.createRestore(payee, time).setHasMore(true);
            backups.getAgent(EU).stop(false);
            sendRestoreInTwoParts(backups, part);
            transfers.call(EU, payee, TransferScript.createAdd(payee, 7));
            long timeBetween = backups.takeTime(EU);
            sendRestoreInTwoParts(backups, part);

            backups.getAgent(EU).start();
            backups.waitForRestorePoint(EU);

            assertThat(backups.readExactValues(EU, timeBetween)).contains("7");
        });
    }

    private static void sendRestoreInTwoParts(BackupScript backups, RestoreRecords.Builder firstPart) {
        Customer payee = backups.transfers.payee;
        long epoch = backups.sendRestore(
                payee,
                firstPart.setExpectedVersion(backups.transfers.getHeader(payee).getVersion()));
        backups.sendRestore(
                payee,
                firstPart
                        .clone()
                        .clearOperations()
                        .clearExpectedVersion()
                        .clearHasMore()
                        .setPreviousEpoch(epoch));
    }

    /** Returns the payer's counterparts in a restore of both customers. */
    private static Set<Digest> listCounterparts(BackupScript backups, long time) {
        SimulatedBackupAgent agent = backups.getAgent(EU);
        Digest payer = backups.transfers.payer.digest();
        return new RestoreAudit(
                        agent.createPageSource(),
                        time,
                        readBounds(backups),
                        Set.of(payer, backups.transfers.payee.digest()))
                .auditCustomer(agent.readCustomer(payer, time))
                .counterparts();
    }

    private static RestoreAudit.Bounds readBounds(BackupScript backups) {
        long restorePoint = backups.getAgent(EU).createReport().getRestorePoint();
        return new RestoreAudit.Bounds(restorePoint, restorePoint);
    }

    private static List<String> auditRestore(BackupScript backups, long time, Customer... customers) {
        return auditRestore(backups, time, readBounds(backups), customers);
    }

    private static List<String> auditRestore(
            BackupScript backups, long time, RestoreAudit.Bounds bounds, Customer... customers) {
        SimulatedBackupAgent agent = backups.getAgent(EU);
        RestoreAudit audit = new RestoreAudit(
                agent.createPageSource(),
                time,
                bounds,
                Stream.of(customers).map(Customer::digest).collect(Collectors.toSet()));
        return Stream.of(customers)
                .flatMap(customer ->
                        audit.auditCustomer(agent.readCustomer(customer.digest(), time)).transactions().stream())
                .toList();
    }
}

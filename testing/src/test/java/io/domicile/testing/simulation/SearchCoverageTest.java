package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.RegionRecoveryTest.restoreSnapshots;
import static io.domicile.testing.simulation.RegionRecoveryTest.takeSnapshots;
import static io.domicile.testing.simulation.TransactionRecoveryTest.cutSurvivorFrom;
import static io.domicile.testing.simulation.TransactionRecoveryTest.recoverFromSurvivor;
import static io.domicile.testing.simulation.TransactionRecoveryTest.runWithTwoHomes;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.internal.TransactionAuditor;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionAudit;
import io.domicile.protocol.wire.TransactionLink;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.testing.KnownBugException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Partial transactions that stay served after a recovery, and complete ones that its search reports. */
class SearchCoverageTest {
    private static final int PAYER_HOME = 1;

    @Test
    void servesNoPartAbroadWhoseCounterpartIsLost() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            List<SimulatedDisk.Snapshot> copies = takeSnapshots(script, EU);
            assertThat(transfers.pay(10, "").failure()).isNull();
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            script.recoverJurisdiction(EU, restoreSnapshots(script, EU, copies, true));

            assertThat(script.cluster
                            .getRecoveryOperator(EU)
                            .searchResults
                            .getLast()
                            .partialTransactions())
                    .hasSize(1);
            assertThat(transfers.findBalance(US, transfers.payee)).isEmpty();
        });
    }

    @Test
    void findsLostPartWhoseCounterpartWasErased() {
        Optional<Long> balance = findBalanceAfterLostDebit(transfers -> transfers.script.waitForMove(
                RegionRecoveryTest.startErasure(transfers.script, EU), MoveState.MOVE_STATE_ERASING));

        assertThat(balance).isIn(Optional.empty(), Optional.of(85L));
    }

    /** Without {@code keepsErasure}, the recovery repeats the erasure. The disks are offline for longer than links last. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void quarantinesCounterpartOfErasedPartyOnlyIfItsPartIsLost(boolean keepsErasure, boolean losesDebit) {
        runWithTwoPartitions(transfers -> {
            FaultScript script = transfers.script;
            List<SimulatedDisk.Snapshot> beforeTransfer = takeSnapshots(script, EU);
            assertThat(transfers.pay(10, "").failure()).isNull();
            script.runForMillis(2_000);
            List<SimulatedDisk.Snapshot> beforeErasure = takeSnapshots(script, EU);
            erasePayee(script, EU);
            List<SimulatedDisk.Snapshot> payeeCopies = keepsErasure ? takeSnapshots(script, EU) : beforeErasure;
            Runnable endLoss = restoreSnapshots(
                    script,
                    EU,
                    ThawedMoveRecoveryTest.replaceCustomerSnapshots(
                            script, losesDebit ? beforeTransfer : beforeErasure, payeeCopies),
                    true);
            script.cluster.machines.forEach(
                    machine -> machine.clock.skipTime(Duration.ofDays(2).toMillis()));
            script.cluster.network.timeSkipCount++;

            script.recoverJurisdiction(EU, endLoss);

            assertThat(transfers.findBalance(EU, transfers.payer))
                    .isEqualTo(losesDebit ? Optional.empty() : Optional.of(90L));
        });
    }

    @Test
    void findsLostPartWhoseCounterpartWasErasedAbroad() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            List<SimulatedDisk.Snapshot> copies = takeSnapshots(script, EU);
            assertThat(transfers.pay(10, "").failure()).isNull();
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            erasePayee(script, US);

            script.recoverJurisdiction(EU, restoreSnapshots(script, EU, copies, true));

            assertThat(transfers.findBalance(EU, transfers.payer)).isIn(Optional.empty(), Optional.of(90L));
            assertThat(script.cluster
                            .getRecoveryOperator(EU)
                            .searchResults
                            .getLast()
                            .uncheckedCustomers())
                    .isEmpty();
        });
    }

    /** A link with {@code precedes_lost_move} makes its owner unchecked if its counterpart is unknown in {@code eu}. */
    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void erasureAbroadIsNoLostMove(boolean losesMove, boolean paysAbroad) {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            List<SimulatedDisk.Snapshot> beforeMove = takeSnapshots(script, EU);
            assertThat(transfers.pay(10, "").failure()).isNull();
            transfers.call(EU, transfers.payer, TransferScript.createMove(transfers.payer, "us"));
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            script.runForMillis(10_000);
            List<SimulatedDisk.Snapshot> copies = losesMove ? beforeMove : takeSnapshots(script, EU);
            if (paysAbroad) {
                assertThat(transfers
                                .await(TransferScript.startPayment(
                                        transfers.startCoordinator(US), transfers.payer, transfers.payee, 10, ""))
                                .failure())
                        .isNull();
            }
            erasePayee(script, US);

            script.recoverJurisdiction(EU, restoreSnapshots(script, EU, copies, true));

            Request listing = transfers
                    .payee
                    .createRequest()
                    .setTransactionAudit(TransactionAudit.newBuilder().setListLinks(1))
                    .build();
            assertThat(ExpirySteps.sendRequest(script, listing).getLinkPage().getLinksList())
                    .extracting(TransactionLink::getPrecedesLostMove)
                    .containsExactly(losesMove && !paysAbroad);
        });
    }

    @Test
    void findsLostPartWhoseCounterpartWasErasedAfterDamage() {
        Optional<Long> balance = findBalanceAfterLostDebit(transfers -> {
            DamageRepairTest.markDamagedEverywhere(transfers.script);
            transfers.script.waitForMove(
                    RegionRecoveryTest.startErasure(transfers.script, EU), MoveState.MOVE_STATE_ERASING);
        });

        assertThat(balance).isIn(Optional.empty(), Optional.of(85L));
    }

    @Test
    @ExpectedToFail(value = "An erasure scans only the newest 1,024 links", withExceptions = KnownBugException.class)
    void findsLostPartBehindManyNewerLinksOfErasedParty() {
        runWithTwoPartitions(transfers -> {
            FaultScript script = transfers.script;
            List<SimulatedDisk.Snapshot> beforeTransfer = takeSnapshots(script, EU);
            assertThat(transfers.pay(10, "").failure()).isNull();
            // The first neighbor is in the payee's partition, so the recovery keeps these payments.
            Customer neighbor = script.neighbors.getFirst();
            for (int count = 0; count < 1_024; count++) {
                var payment = TransferScript.startPayment(transfers.coordinator, neighbor, transfers.payee, 0, "");
                assertThat(transfers.await(payment).failure()).isNull();
            }
            erasePayee(script, EU);
            List<SimulatedDisk.Snapshot> copies =
                    ThawedMoveRecoveryTest.replaceCustomerSnapshots(script, beforeTransfer, takeSnapshots(script, EU));

            script.recoverJurisdiction(EU, restoreSnapshots(script, EU, copies, true));

            assertThat(script.cluster
                            .getRecoveryOperator(EU)
                            .searchResults
                            .getLast()
                            .uncheckedCustomers())
                    .containsExactly(transfers.payee.digest());
            Optional<Long> balance = transfers.findBalance(EU, transfers.payer);
            KnownBugException.checkPromise(() -> assertThat(balance).isIn(Optional.empty(), Optional.of(90L)));
        });
    }

    @Test
    void tombstoneKeepsOneLinkPerCounterpartUntilItExpires() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            for (int count = 0; count < 3; count++) {
                assertThat(transfers.pay(10, "").failure()).isNull();
            }
            erasePayee(script, EU);

            TransactionSearchTest.skipTime(script, Duration.ofHours(23));
            assertThat(listErasedLinks(transfers.getHeader(transfers.payee))).hasSize(1);

            TransactionSearchTest.skipTime(script, Duration.ofHours(2));
            assertThat(listErasedLinks(transfers.getHeader(transfers.payee))).isEmpty();
            assertThat(transfers.getHeader(transfers.payee).getFirstDeadlineMillis())
                    .isZero();
        });
    }

    /** A seed clears the expiry time of the links. */
    @Test
    void seededTombstoneHasNoLinks() {
        BackupScript.run(backups -> {
            TransferScript transfers = backups.transfers;
            assertThat(transfers.pay(10, "").failure()).isNull();
            erasePayee(backups.script, EU);
            assertThat(listErasedLinks(transfers.getHeader(transfers.payee))).hasSize(1);

            backups.restoreJurisdiction(EU, backups.waitForRestorePoint(EU));

            assertThat(listErasedLinks(transfers.getHeader(transfers.payee))).isEmpty();
        });
    }

    @Test
    void findsLostPartWhoseCounterpartWasRestored() {
        Optional<Long> balance = findBalanceAfterLostDebit(transfers -> {
            DamageRepairTest.markDamagedEverywhere(transfers.script);
            restorePayee(transfers, 15);
        });

        assertThat(balance).isIn(Optional.empty(), Optional.of(85L));
    }

    /** Only {@code eu-1} has the transfer, and its copy of the payee is damaged. */
    @Test
    void findsPartThatDamageHasRolledBackBeforeStartOfSearch() {
        TransferScript.run(FaultScript.createCheckpointingSettings(), transfers -> {
            FaultScript script = transfers.script;
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            script.write(EU, "large", "starts a checkpoint ".repeat(200));
            script.runForMillis(3_000);
            List<SimulatedDisk.Snapshot> copies = takeSnapshots(script, EU);
            assertThat(transfers.pay(10, "").failure()).isNull();
            TransactionSearchTest.skipTime(script, Duration.ofHours(2));
            for (int count = 0; count < 2; count++) {
                script.write(EU, "large", "starts a checkpoint ".repeat(200));
                script.runForMillis(3_000);
            }
            nodes.forEach(node -> node.holdDown(true));
            nodes.getFirst().getDevice().corruptRecords(transfers.payee);
            for (int region = 1; region < nodes.size(); region++) {
                nodes.get(region).getDevice().disk.restoreSnapshot(copies.get(region));
                nodes.get(region).markUntrusted();
            }
            Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
            nodes.forEach(SimulatedNode::release);

            script.recoverJurisdiction(EU, endLoss);

            assertThat(transfers.findTotal(EU)).isIn(Optional.empty(), Optional.of(TransferScript.INITIAL_BALANCE));
        });
    }

    /** The edits make a restore store neither links nor a link horizon, like that of release 0.4.0. */
    @Test
    @ExpectedToFail(
            value = "A restore by release 0.4.0 removes links without a trace",
            withExceptions = KnownBugException.class)
    void reportsNoCompleteTransactionAfterRestoreByPreviousRelease(@TempDir Path workDirectory) throws Throwable {
        PlantedBug.Edit edit = new PlantedBug.Edit("core.transaction.LinkReader", ".setDecisionTime(time)", "");
        PlantedBug.Edit linkEdit =
                new PlantedBug.Edit("core.transaction.SalvagedTransactions", "change.addMutations(record);", "");

        MutatedProduct.loadTestMethod(getClass(), "searchAfterRestore", workDirectory, edit, linkEdit)
                .call();
    }

    private void searchAfterRestore() {
        runWithTwoHomes(transfers -> {
            DamageRepairTest.markDamagedEverywhere(transfers.script);
            restorePayee(transfers, 5);

            recoverFromSurvivor(transfers.script);

            List<TransactionAuditor.PartialTransaction> found =
                    SimulatedAudit.auditJurisdiction(transfers.script.cluster, EU);
            KnownBugException.checkPromise(() -> assertThat(found).isEmpty());
        });
    }

    /** The survivor has the payee's credit, and the effect of {@code payeeAction}, but not the payer's debit. */
    private static Optional<Long> findBalanceAfterLostDebit(Consumer<TransferScript> payeeAction) {
        List<Optional<Long>> balances = new ArrayList<>();
        runWithTwoHomes(transfers -> {
            cutSurvivorFrom(transfers.script, PAYER_HOME);
            assertThat(transfers.pay(10, "").failure()).isNull();
            transfers.script.runForMillis(300);
            payeeAction.accept(transfers);

            recoverFromSurvivor(transfers.script);

            balances.add(transfers.findBalance(EU, transfers.payer));
        });
        return balances.getLast();
    }

    private static void runWithTwoPartitions(Consumer<TransferScript> steps) {
        TransferScript.run(
                ScaleSimulation.createTopology(2, FaultScript.PARTITION_COUNT), ShardSettings.DEFAULT, steps);
    }

    private static void erasePayee(FaultScript script, int jurisdiction) {
        script.waitForMove(RegionRecoveryTest.startErasure(script, jurisdiction), MoveState.MOVE_STATE_DONE);
        script.runForMillis(2_000);
    }

    private static List<TransactionLink> listErasedLinks(CustomerHeader tombstone) {
        assertThat(tombstone.getPlacement().getErased()).isTrue();
        return tombstone.getPlacement().getMovesList().getLast().getErasedLinksList();
    }

    private static void restorePayee(TransferScript transfers, long balance) {
        Request restore =
                PartialTransactionTest.createRestore(transfers.payee, balance).build();
        assertThat(ExpirySteps.sendRequest(transfers.script, restore)).matches(Response::hasPlacement);
    }
}

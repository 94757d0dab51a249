package io.domicile.testing.simulation;

import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_PARTIAL_TRANSACTION;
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
import io.domicile.core.runtime.Incarnations;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The search that ends a recovery: its durable mark, its start time, and the parts that it must find abroad. */
class TransactionSearchTest {
    private static final int PAYER_HOME = 1;

    @Test
    void markOutlastsRestartsAndReachesEmptyDisk() {
        runWithTwoHomes(transfers -> {
            FaultScript script = transfers.script;
            RecoveryOperator operator = recoverHalfTransferWithoutSearch(transfers);
            script.cluster.listNodes(EU).forEach(node -> node.crash(true));
            script.waitUntilSettled();
            SimulatedNode payeeLeader = script.getNode(EU, 0);
            payeeLeader.holdDown(true);
            payeeLeader.replaceDevice(true);
            payeeLeader.release();
            script.waitUntilSettled();

            assertThat(transfers.findBalance(EU, transfers.payee)).isEmpty();
            finishSearch(script, operator);
            assertThat(operator.listQuarantined(QUARANTINE_REASON_PARTIAL_TRANSACTION))
                    .hasSize(2);
            assertThat(transfers.findBalance(EU, script.neighbors.getFirst())).isPresent();
        });
    }

    @Test
    void copiedDiskLearnsEndOfSearchFromPeers() {
        runWithTwoHomes(transfers -> {
            FaultScript script = transfers.script;
            RecoveryOperator operator = recoverHalfTransferWithoutSearch(transfers);
            SimulatedDisk.Snapshot copy = takeSnapshots(script, EU).getFirst();
            finishSearch(script, operator);
            operator.skipsSearch = true;
            SimulatedNode node = script.getNode(EU, 0);

            node.holdDown(true);
            node.getDevice().disk.restoreSnapshot(copy);
            node.markUntrusted();
            node.release();
            script.waitUntilSettled();

            assertThat(operator.listReports())
                    .noneMatch(report ->
                            Incarnations.isPending(report.status().getRecovery().getSearch()));
        });
    }

    /** The second recovery has lost nothing, and follows the transfer by more than the margin of a search. */
    @Test
    void laterRecoveryKeepsStartOfPendingSearch() {
        runWithTwoHomes(transfers -> {
            FaultScript script = transfers.script;
            RecoveryOperator operator = recoverHalfTransferWithoutSearch(transfers);
            skipTime(script, Duration.ofMinutes(10));
            script.getNode(EU, 0).crash(false);
            script.waitUntilSettled();
            script.runForMillis(2_000);
            recoverFromSurvivor(script);

            finishSearch(script, operator);

            assertThat(operator.listQuarantined(QUARANTINE_REASON_PARTIAL_TRANSACTION))
                    .hasSize(2);
        });
    }

    /** A re-home is a change, which would advance the watermark past the expiry of the only link. */
    @Test
    void noLinkExpiresWhileSearchIsPending() {
        runWithTwoHomes(transfers -> {
            FaultScript script = transfers.script;
            RecoveryOperator operator = recoverHalfTransferWithoutSearch(transfers);
            script.await(script.startUnrecordedCall(script.createRehome(2)));
            skipTime(script, Duration.ofDays(3));
            assertThat(script.await(script.startUnrecordedCall(script.createRehome(0)))
                            .hasPlacement())
                    .isTrue();

            finishSearch(script, operator);

            assertThat(operator.listQuarantined(QUARANTINE_REASON_PARTIAL_TRANSACTION))
                    .hasSize(2);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void quarantinesCounterpartOfDepartedDecider(boolean copiesHaveIntent) {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            List<SimulatedDisk.Snapshot> copies;
            if (copiesHaveIntent) {
                transfers.setAgentsPaused(true);
                var outcome = transfers.payUntil(TransferScript.DECIDE, "");
                copies = takeSnapshots(script, EU);
                transfers.releaseSteps();
                assertThat(transfers.await(outcome).failure()).isNull();
                transfers.setAgentsPaused(false);
            } else {
                copies = takeSnapshots(script, EU);
                assertThat(transfers.pay(10, "").failure()).isNull();
            }
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            transfers.setAgentsPaused(true);

            script.recoverJurisdiction(EU, restoreSnapshots(script, EU, copies, true));

            assertThat(script.cluster.getRecoveryOperator(EU).listQuarantined(QUARANTINE_REASON_PARTIAL_TRANSACTION))
                    .containsExactly(transfers.payer.digest().toString());
            checkPayeeIsQuarantinedAbroad(transfers);
        });
    }

    @Test
    void reportsDepartedCounterpartOfLostCreation() {
        TransferScript.runWithoutPayee(ShardSettings.DEFAULT, transfers -> {
            FaultScript script = transfers.script;
            List<SimulatedDisk.Snapshot> copies = takeSnapshots(script, EU);
            script.call(EU, script.createCustomer(0));
            assertThat(transfers.pay(10, "").failure()).isNull();
            transfers.call(EU, transfers.payer, TransferScript.createMove(transfers.payer, "us"));
            script.runForMillis(10_000);

            script.recoverJurisdiction(EU, restoreSnapshots(script, EU, copies, true));

            assertThat(getLastResult(script).uncheckedCustomers()).containsExactly(transfers.payer.digest());
        });
    }

    @Test
    void servesNoHalfTransferFromCopyOfEarlierStay() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            List<SimulatedDisk.Snapshot> copies = takeSnapshots(script, US);
            script.waitForMove(script.startMove(US, EU), MoveState.MOVE_STATE_DONE);
            assertThat(transfers.pay(10, "").failure()).isNull();
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            script.recoverJurisdiction(US, restoreSnapshots(script, US, copies, true));

            Optional<Long> total = transfers.findTotal(US);
            assertThat(total).isIn(Optional.empty(), Optional.of(TransferScript.INITIAL_BALANCE));
        });
    }

    @Test
    void fastClockOfSurvivorDoesNotDelayStartOfSearch() {
        runWithTwoHomes(transfers -> {
            FaultScript script = transfers.script;
            script.getNode(EU, 2)
                    .machine
                    .clock
                    .stepWallClock(Duration.ofMinutes(5).toMillis());
            script.write(EU, "key", "makes each disk record its time");

            RecoveryOperator operator = recoverHalfTransferWithoutSearch(transfers);
            finishSearch(script, operator);

            assertThat(operator.listQuarantined(QUARANTINE_REASON_PARTIAL_TRANSACTION))
                    .hasSize(2);
        });
    }

    @Test
    void servesCounterpartOfDepartedCustomerIfTransferIsWhole() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            assertThat(transfers.pay(10, "").failure()).isNull();
            script.runForMillis(300);
            List<SimulatedDisk.Snapshot> copies = takeSnapshots(script, EU);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            script.recoverJurisdiction(EU, restoreSnapshots(script, EU, copies, true));

            assertThat(transfers.findTotal(US)).contains(TransferScript.INITIAL_BALANCE);
            assertThat(getLastResult(script).uncheckedCustomers()).isEmpty();
        });
    }

    @Test
    void reportsDepartedCustomerWhoseLinksMayHaveExpired() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            script.runForMillis(2_000);
            List<SimulatedDisk.Snapshot> copies = takeSnapshots(script, EU);
            assertThat(transfers.pay(10, "").failure()).isNull();
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            skipTime(script, Duration.ofDays(3));
            script.write(US, "address", "new");

            script.recoverJurisdiction(EU, restoreSnapshots(script, EU, copies, true));

            assertThat(getLastResult(script).uncheckedCustomers()).containsExactly(transfers.payee.digest());
        });
    }

    @Test
    void reportsCustomerWhoWasErasedInLostTime() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            List<SimulatedDisk.Snapshot> copies = takeSnapshots(script, EU);
            transfers.call(EU, transfers.payee, TransferScript.createMove(transfers.payee, ""));
            script.waitForMove(1, MoveState.MOVE_STATE_DONE);
            script.runForMillis(2_000);

            script.recoverJurisdiction(EU, restoreSnapshots(script, EU, copies, true));

            assertThat(getLastResult(script).erasedCustomers()).containsExactly(transfers.payee.digest());
        });
    }

    /** Each search reads the links of a customer in the other jurisdiction, while the mark there is pending. */
    @Test
    void simultaneousSearchesFinish() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            List<SimulatedDisk.Snapshot> localCopies = takeSnapshots(script, EU);
            assertThat(transfers.pay(10, "").failure()).isNull();
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            Runnable endForeignLoss = restoreSnapshots(script, US, takeSnapshots(script, US), true);
            Runnable endLocalLoss = restoreSnapshots(script, EU, localCopies, true);
            RecoveryOperator foreignOperator = script.cluster.getRecoveryOperator(US);
            foreignOperator.skipsSearch = true;
            foreignOperator.start();

            script.recoverJurisdiction(EU, endLocalLoss);

            assertThat(foreignOperator.isSearchPending()).isTrue();
            assertThat(getLastResult(script).partialTransactions()).hasSize(1);
            finishSearch(script, foreignOperator);
            endForeignLoss.run();
            checkPayeeIsQuarantinedAbroad(transfers);
        });
    }

    /** The payee's link expires in {@code eu} while the search of {@code us}, which has the payer's, is pending. */
    @Test
    void reportsNoPartWhoseLinkHasExpiredAbroadDuringSearch() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            assertThat(transfers.pay(10, "").failure()).isNull();
            transfers.call(EU, transfers.payer, TransferScript.createMove(transfers.payer, "us"));
            script.runForMillis(10_000);
            RecoveryOperator operator = script.cluster.getRecoveryOperator(US);
            operator.skipsSearch = true;
            script.recoverJurisdiction(US, restoreSnapshots(script, US, takeSnapshots(script, US), true));
            skipTime(script, Duration.ofHours(30));
            script.write(EU, "address", "new");
            int attempt = script.startMove(EU, US);
            script.runForMillis(5_000);

            finishSearch(script, operator);

            assertThat(operator.searchResults.getLast().partialTransactions()).isEmpty();
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            assertThat(transfers.findBalance(US, transfers.payee)).contains(10L);
            assertThat(transfers.findBalance(US, transfers.payer)).contains(90L);
        });
    }

    @Test
    void idleDiskRecordsThatItIsCaughtUp() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            script.runForMillis(2_000);
            skipTime(script, Duration.ofDays(3));
            script.runForMillis(2_000);

            assertThat(script.cluster.getRecoveryOperator(EU).listReports())
                    .map(report -> report.status().getRecovery())
                    .allMatch(status -> Math.max(status.getCaughtUpMillis(), status.getNewestWriteMillis())
                            > script.getNode(EU, 0).machine.clock.getTrueMillis() - 60_000);
        });
    }

    /** The payee is refused until the operator of its present jurisdiction releases it, with its credit. */
    static void checkPayeeIsQuarantinedAbroad(TransferScript transfers) {
        assertThat(transfers.findBalance(US, transfers.payee)).isEmpty();
        Request release = transfers
                .payee
                .createRequest()
                .setReleaseCustomer(Empty.getDefaultInstance())
                .build();
        assertThat(transfers.await(transfers.script.startUnrecordedCall(US, release)))
                .matches(Response::hasPlacement);
        assertThat(transfers.findBalance(US, transfers.payee)).contains(10L);
    }

    private static RecoveryOperator recoverHalfTransferWithoutSearch(TransferScript transfers) {
        RecoveryOperator operator = transfers.script.cluster.getRecoveryOperator(EU);
        operator.skipsSearch = true;
        transfers.script.runForMillis(2_000);
        cutSurvivorFrom(transfers.script, PAYER_HOME);
        assertThat(transfers.pay(10, "").results()).hasSize(2);
        recoverFromSurvivor(transfers.script);
        assertThat(operator.isSearchPending()).isTrue();
        return operator;
    }

    private static void finishSearch(FaultScript script, RecoveryOperator operator) {
        operator.skipsSearch = false;
        script.waitUntilSettled();
    }

    static void skipTime(FaultScript script, Duration duration) {
        script.cluster.machines.forEach(machine -> machine.clock.skipTime(duration.toMillis()));
        script.cluster.network.timeSkipCount++;
        script.runForMillis(2_000);
        script.waitUntilSettled();
    }

    private static TransactionAuditor.Result getLastResult(FaultScript script) {
        return script.cluster.getRecoveryOperator(EU).searchResults.getLast();
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.BackupTest.listValues;
import static io.domicile.testing.simulation.BackupTest.readNewest;
import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.catalog.BackupEdits;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.BackupQuery;
import io.domicile.protocol.wire.BackupStatement;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.PrepareRestore;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.storage.disk.SimulatedDisk;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The agent of a move's source keeps the customer until a later backup has it, and no longer. */
class DepartedHistoryTest {
    private static final int OBSERVATION_MILLIS = 15_000;

    /** Their snapshot needs several pages of the feed. */
    private static final int LARGE_RECORD_COUNT = 24;

    private static final int LARGE_VALUE_BYTES = 60_000;

    @Test
    void erasesHistoryOnlyAfterDestinationHasSnapshot() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            long time = backups.waitForRestorePoint(EU);
            int attempt = moveToStoppedAgent(backups);
            backups.getAgent(EU).stop(true);
            backups.getAgent(EU).start();

            assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly("backup in us");
            assertThat(script.cluster.listNodes(EU))
                    .noneMatch(node -> node.getDevice().containsMarker(script.customer));
            assertThat(readDeparted(backups, time).getMatch()).isEqualTo(BackupMatch.BACKUP_MATCH_EXACT);
            BackupCustomer last = readDeparted(backups, backups.waitForRestorePoint(EU));
            assertThat(last.getMatch()).isEqualTo(BackupMatch.BACKUP_MATCH_EARLIER);
            assertThat(listValues(last)).containsExactly("old");

            backups.getAgent(US).start();
            script.waitUntil(() -> !backups.getAgent(EU).device.containsMarker(script.customer));
            backups.getAgent(US).stop(true);
            backups.getAgent(US).start();
            assertThat(listValues(readNewest(script, backups.getAgent(US)))).containsExactly("old");
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    /** With a staged header in the seed, the recovery raises the generation above that of the arrival. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsCustomerUntilItIsRestoredInDestinationThatHasLostAllDisks(boolean hasStagedHeader) {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            long time = backups.waitForRestorePoint(US);
            if (!hasStagedHeader) {
                backups.getAgent(US).stop(true);
            }
            script.cutLinks((from, to) -> from.jurisdiction == US && to.jurisdiction == EU);
            int attempt = script.startMove(EU, US);
            if (hasStagedHeader) {
                backups.waitForRestorePoint(US);
            }
            backups.getAgent(US).stop(true);
            script.healLinks();
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
            script.runForMillis(OBSERVATION_MILLIS);

            backups.restoreJurisdiction(US, time);
            script.runForMillis(OBSERVATION_MILLIS);

            assertThat(listValues(readDeparted(backups, backups.waitForRestorePoint(EU))))
                    .containsExactly("old");
            BackupHistoryTest.callOperator(
                    script,
                    US,
                    script.customer
                            .createRequest()
                            .setPrepareRestore(PrepareRestore.newBuilder().setAcceptsLostKeys(true)));
            BackupHistoryTest.callOperator(
                    script,
                    US,
                    BackupHistoryTest.createRestore(
                            script, RestoreRecords.newBuilder().setAcceptsLostKeys(true)));
            requireFinishedMove(backups, attempt);
            script.waitForMoveReport(US, RegionRecoveryTest.startErasure(script, US), MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void keepsLaterStayWhileDestinationHasOnlySeedOfEarlierStay() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            long time = backups.waitForRestorePoint(EU);
            backups.getAgent(EU).stop(false);
            moveCustomer(backups, EU, US);
            script.write(US, "key", "later stay");
            backups.waitForRestorePoint(US);
            int returnAttempt = moveCustomer(backups, US, EU);

            backups.restoreJurisdiction(EU, time);
            script.runForMillis(OBSERVATION_MILLIS);

            assertThat(containsValue(backups.getAgent(US), "later stay")).isTrue();
            assertThat(script.getMove(US, returnAttempt).getWaitingForList()).contains("backup in eu");
            QuarantineSteps.releaseCustomer(script, EU, QuarantineReason.QUARANTINE_REASON_UNPROVEN_COPY);
            script.waitForMoveReport(US, returnAttempt, MoveState.MOVE_STATE_DONE);
            assertThat(containsValue(backups.getAgent(US), "later stay")).isFalse();
            assertThat(listValues(readNewest(script, backups.getAgent(EU)))).containsExactly("old");
        });
    }

    @Test
    void seedOfSourceOmitsDepartedCustomer() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            long time = backups.waitForRestorePoint(EU);
            int attempt = moveToStoppedAgent(backups);

            backups.restoreJurisdiction(EU, time);

            assertThat(script.cluster.listNodes(EU))
                    .noneMatch(node -> node.getDevice().containsMarker(script.customer));
            assertThat(backups.transfers.findBalance(US, script.customer)).isPresent();
            assertThat(listValues(readDeparted(backups, backups.waitForRestorePoint(EU))))
                    .containsExactly("old");
            backups.getAgent(US).start();
            requireFinishedMove(backups, attempt);
        });
    }

    @Test
    void keepsHistoryThroughRecoveryOfSourceFromBeforeTheMove() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            List<SimulatedDisk.Snapshot> snapshots = RegionRecoveryTest.takeSnapshots(script);
            int attempt = moveToStoppedAgent(backups);

            LostArrivalRecoveryTest.recoverFromSnapshots(script, EU, snapshots);
            script.runForMillis(OBSERVATION_MILLIS);

            assertThat(listValues(readDeparted(backups, backups.waitForRestorePoint(EU))))
                    .containsExactly("old");
            backups.getAgent(US).start();
            requireFinishedMove(backups, attempt);
        });
    }

    @Test
    void erasureInDestinationNeedsNoSnapshot() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            fillVolume(backups, US);
            int attempt = moveCustomer(backups, EU, US);
            assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly("backup in us");

            int erasure = RegionRecoveryTest.startErasure(script, US);

            script.waitForMove(erasure, MoveState.MOVE_STATE_DONE);
            requireFinishedMove(backups, attempt);
        });
    }

    @Test
    void backupInThirdJurisdictionReleasesFirstSource() {
        BackupScript.run(backups -> {
            int attempt = moveToStoppedAgent(backups);
            backups.getAgent(BR).stop(false);
            moveCustomer(backups, US, BR);
            assertThat(backups.script.getMove(EU, attempt).getWaitingForList()).containsExactly("backup in us");

            backups.getAgent(BR).start();

            requireFinishedMove(backups, attempt);
        });
    }

    @Test
    void releasesFirstSourceAfterNewLeaderHasReceivedStatementForItsPredecessor() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            int attempt = moveToStoppedAgent(backups);
            script.cutLinks((from, to) -> (from.jurisdiction == EU) != (to.jurisdiction == EU));
            // Each poll repeats the earlier statements, which stands for one that is delayed beyond a change of the
            // leader.
            Set<BackupStatement> statements = new LinkedHashSet<>();
            backups.getAgent(US).pollEditor = poll -> {
                statements.addAll(poll.getExchangeErasures().getStatementsList());
                Request.Builder edited = poll.toBuilder();
                edited.getExchangeErasuresBuilder().clearStatements().addAllStatements(statements);
                return edited.build();
            };
            backups.getAgent(US).start();
            moveCustomer(backups, US, BR);
            assertThat(statements).isNotEmpty();
            backups.getAgent(BR).stop(false);
            for (int jurisdiction : List.of(US, BR)) {
                script.cluster.listNodes(jurisdiction).forEach(node -> node.crash(/* losesPower= */ false));
                script.runForMillis(OBSERVATION_MILLIS);
            }

            backups.getAgent(BR).start();
            script.healLinks();

            requireFinishedMove(backups, attempt);
        });
    }

    @Test
    void returnDropsEarlierStayOnlyAfterNewSnapshot() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            SimulatedBackupAgent agent = backups.getAgent(EU);
            script.write(EU, "key", "earlier stay");
            script.write(EU, "key", "old");
            backups.waitForRestorePoint(EU);
            int attempt = moveToStoppedAgent(backups);
            script.write(US, "key", "later stay");
            agent.holdsPagesWithEvents = true;
            moveCustomer(backups, US, EU);
            assertThat(containsValue(agent, "earlier stay")).isTrue();

            agent.holdsPagesWithEvents = false;
            agent.heldPages.forEach(Runnable::run);

            while (script.getMove(EU, attempt).getState() != MoveState.MOVE_STATE_DONE) {
                assertThat(containsValue(agent, "earlier stay") || containsValue(agent, "later stay"))
                        .isTrue();
                assertThat(listValues(readNewest(script, agent))).isSubsetOf("later stay");
            }
            assertThat(containsValue(agent, "earlier stay")).isFalse();
            assertThat(listValues(readNewest(script, agent))).containsExactly("later stay");
        });
    }

    @Test
    void repeatsSnapshotOfReturnWhoseFirstPageIsErasedWithEarlierStay() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            SimulatedBackupAgent agent = backups.getAgent(EU);
            // The nodes answer the polls of an unknown disk with no requests.
            agent.pollEditor = poll -> {
                Request.Builder edited = poll.toBuilder();
                edited.getExchangeErasuresBuilder().getDiskBuilder().setDiskId(1);
                return edited.build();
            };
            int attempt = moveCustomer(backups, EU, US);
            for (int index = 0; index < LARGE_RECORD_COUNT; index++) {
                script.write(US, "large " + index, "v".repeat(LARGE_VALUE_BYTES));
            }
            agent.stop(false);
            int returnAttempt = moveCustomer(backups, US, EU);
            agent.holdsPagesWithEvents = true;
            agent.start();
            script.waitUntil(() -> !agent.heldPages.isEmpty());
            agent.heldPages.removeFirst().run();
            script.waitUntil(() -> !agent.heldPages.isEmpty());

            agent.pollEditor = UnaryOperator.identity();
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
            agent.holdsPagesWithEvents = false;
            agent.heldPages.forEach(Runnable::run);

            assertThat(backups.readExactValues(EU, backups.waitForRestorePoint(EU))
                            .size())
                    .isEqualTo(LARGE_RECORD_COUNT + 1);
            script.waitForMoveReport(US, returnAttempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void erasureEndsWaitsOfReturnBetweenTwoFullAgents() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            fillVolume(backups, EU);
            fillVolume(backups, US);
            int attempt = moveCustomer(backups, EU, US);
            int returnAttempt = moveCustomer(backups, US, EU);
            assertThat(script.getMove(US, returnAttempt).getWaitingForList()).contains("backup in eu");
            assertThat(backups.getAgent(EU).device.containsMarker(script.customer))
                    .isTrue();

            script.waitForMove(RegionRecoveryTest.startErasure(script, EU), MoveState.MOVE_STATE_DONE);

            requireFinishedMove(backups, attempt);
        });
    }

    @Test
    void purgeThatPrecedesMoveIsDoneOnlyAfterHistoryIsErased() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            backups.getAgent(EU).stop(false);
            int purge = BackupTest.startPurge(script);
            script.waitForMoveReport(EU, purge, MoveState.MOVE_STATE_ERASING);
            int attempt = moveToStoppedAgent(backups);
            backups.getAgent(EU).start();
            script.runForMillis(OBSERVATION_MILLIS);
            assertThat(script.getMove(EU, purge).getState()).isEqualTo(MoveState.MOVE_STATE_ERASING);
            assertThat(listValues(readDeparted(backups, backups.waitForRestorePoint(EU))))
                    .containsExactly("old");

            backups.getAgent(US).start();

            requireFinishedMove(backups, attempt);
        });
    }

    @Test
    void removalOfDestinationAgentEndsWait() {
        BackupScript.run(backups -> {
            int attempt = moveToStoppedAgent(backups);
            SimulatedBackupAgent agent = backups.getAgent(US);

            agent.device.retired = true;
            BackupTest.editMap(backups.script, US, known -> BackupEdits.retireBackup(known, "us", agent.backup.name()));

            requireFinishedMove(backups, attempt);
        });
    }

    private static int moveToStoppedAgent(BackupScript backups) {
        backups.waitForRestorePoint(US);
        backups.getAgent(US).stop(false);
        return moveCustomer(backups, EU, US);
    }

    /** Returns the attempt once the move has had the time to finish. */
    private static int moveCustomer(BackupScript backups, int source, int destination) {
        int attempt = backups.script.startMove(source, destination);
        backups.script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
        backups.script.runForMillis(OBSERVATION_MILLIS);
        return attempt;
    }

    private static void requireFinishedMove(BackupScript backups, int attempt) {
        backups.script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
        assertThat(backups.getAgent(EU).device.containsMarker(backups.script.customer))
                .isFalse();
    }

    private static void fillVolume(BackupScript backups, int jurisdiction) {
        backups.waitForRestorePoint(jurisdiction);
        SimulatedBackupAgent agent = backups.getAgent(jurisdiction);
        agent.device.disk.setCapacityBytes(agent.device.disk.getUsedBytes());
        backups.script.waitUntil(() -> !agent.createReport().getProblem().isEmpty());
    }

    private static BackupCustomer readDeparted(BackupScript backups, long time) {
        return backups.getAgent(EU)
                .readCustomer(
                        backups.script.customer.digest(),
                        BackupQuery.newBuilder().setTime(time).setReadsDepartedHistory(true));
    }

    private static boolean containsValue(SimulatedBackupAgent agent, String value) {
        return agent.device.disk.containsBytes(value.getBytes(StandardCharsets.UTF_8));
    }
}

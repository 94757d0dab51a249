package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.core.backup.BackupException;
import io.domicile.core.catalog.BackupEdits;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Digest;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.BackupPosition;
import io.domicile.protocol.wire.BackupQuery;
import io.domicile.protocol.wire.BackupVerification;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.TransactionAudit;
import io.domicile.storage.disk.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Paths of a backup agent that seeds do not reach. A {@link BackupChecker} checks it throughout. */
class BackupTest {
    static final long HOUR_SECONDS = 3_600;

    /** A test, and an edit of the product that it must notice. */
    enum Bug {
        DATA_BEFORE_ADMISSION(
                BackupTest::receivesNothingUntilItIsHolderAndDelaysMovesUntilItIsRetired,
                "core.feed.FeedService",
                "!BackupHolders.admitsDisk(partition, command.getBackup())",
                "false"),
        LATE_PAGE_STORED(
                BackupTest::dropsPageThatArrivesAfterItHasSigned,
                "core.backup.CustomerUpdate",
                "update.previous.fences(update.incarnation, source.getHeader())",
                "false"),
        LOST_CUSTOMER_ERASED(
                BackupTest::keepsLostCustomerUntilItIsErased,
                "core.backup.StoredHeader",
                "!placement.getLost()",
                "true"),
        POSTPONED_SNAPSHOT_FORGOTTEN(
                BackupTest::takesPostponedSnapshotAfterRepair,
                "core.backup.PartitionFollower",
                ".addAllPostponedDigests(window.getPostponedDigestsList())",
                ""),
        RESTORE_POINT_INSIDE_SNAPSHOT(
                BackupTest::publishesNoRestorePointWhileSnapshotsExpireUnfinished,
                "core.backup.PartitionFollower",
                "&& endTime >= next.getCompleteTime()",
                ""),
        RESTORE_POINT_OF_DISCARDED_HISTORY(
                BackupTest::followsRecoveryThatDiscardsTimesOfWrongClocks,
                "core.backup.PartitionFollower",
                "next.setRestorePoint(next.getResolvedTime());",
                "next.setRestorePoint(Math.max(next.getRestorePoint(), next.getResolvedTime()));"),
        FORGOTTEN_ARRIVAL_KEPT(
                BackupTest::moveAbroadWaitsForCopyOfForgottenArrival,
                "core.backup.ForgottenCustomers",
                "Moves.getArrivalGeneration(header.source()) > 0",
                "false");

        @SuppressWarnings("ImmutableEnumChecker") // A method reference.
        final Consumer<BackupTest> test;

        final String className;
        final String originalText;
        final String replacementText;

        Bug(Consumer<BackupTest> test, String className, String originalText, String replacementText) {
            this.test = test;
            this.className = className;
            this.originalText = originalText;
            this.replacementText = replacementText;
        }
    }

    /** Runs the test of the bug with this ordinal, and returns its failure or the empty string. */
    static final class TestRunner implements LongFunction<String> {
        @Override
        public String apply(long ordinal) {
            try {
                Bug.values()[(int) ordinal].test.accept(new BackupTest());
                return "";
            } catch (AssertionError failure) {
                return failure.toString();
            }
        }
    }

    @ParameterizedTest
    @EnumSource(Bug.class)
    void findsPlantedBug(Bug bug, @TempDir Path workDirectory) throws IOException, ReflectiveOperationException {
        PlantedBug.Edit edit = new PlantedBug.Edit(bug.className, bug.originalText, bug.replacementText);

        assertThat(MutatedProduct.createRunner(TestRunner.class, List.of(edit), workDirectory)
                        .apply(bug.ordinal()))
                .isNotEmpty();
    }

    @Test
    void receivesNothingUntilItIsHolderAndDelaysMovesUntilItIsRetired() {
        Topology topology = FeedConsumer.enableFeeds(ScaleSimulation.createTopology(1, 2), 900);
        FaultScript.runWithoutCustomer(topology, ShardSettings.DEFAULT, script -> {
            Topology.Backup backup = SimulatedBackupAgent.createBackup(script.cluster.maps.getMap(EU), HOUR_SECONDS);
            SimulatedBackupAgent agent = new SimulatedBackupAgent(script.cluster, EU, backup);
            BackupChecker checker = new BackupChecker(script.cluster, agent);
            script.initializeCustomer();
            agent.start();
            script.runForMillis(8_000);
            assertThat(agent.device.containsMarker(script.customer)).isFalse();
            assertThat(agent.createReport().getProblem()).contains("does not list the backup's repository as a holder");

            editMap(script, EU, known -> BackupEdits.addBackup(known, backup));
            awaitBackup(script, checker);
            agent.stop(false);
            int attempt = script.startMove(EU, US);
            script.runForMillis(10_000);
            assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly(backup.name());

            agent.device.retired = true;
            editMap(script, EU, known -> BackupEdits.retireBackup(known, "eu", backup.name()));
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            agent.start();
            script.waitUntil(agent.getShard(script.customer.digest())::isRetired);
        });
    }

    @Test
    void dropsPageThatArrivesAfterItHasSigned() {
        runWithBackups(HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(EU).agent;
            agent.stop(false);
            script.write(EU, "key", "late");
            agent.holdsPagesWithEvents = true;
            agent.start();
            script.waitUntil(() -> !agent.heldPages.isEmpty());

            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            agent.heldPages.removeFirst().run();
            script.runForMillis(5_000);

            assertThat(agent.device.containsMarker(script.customer)).isFalse();
        });
    }

    @Test
    void takesPostponedSnapshotAfterRepair() {
        runWithBackups(HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(EU).agent;
            agent.stop(false);
            script.write(EU, "key", "new");
            Runnable repair = FeedTest.damageAllReplicas(script);
            // The checker allows a gap in the history only after damage.
            script.getNode(EU, 2).getDevice().corrupted = true;
            agent.start();
            script.runForMillis(5_000);
            assertThat(listValues(readNewest(script, agent))).containsExactly("old");

            repair.run();

            script.waitUntil(() -> listValues(readNewest(script, agent)).equals(List.of("new")));
            script.waitUntil(() -> script.getHealth().listProblems().isEmpty());
            awaitBackup(script, checkers.get(EU));
        });
    }

    @Test
    void storesChangeWhoseResultIsDamagedOnOneReplica() {
        runWithBackups(HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(EU).agent;
            agent.stop(false);
            Request keyedPut = script.createPut("payment", "40").toBuilder()
                    .setIdempotencyKey(ByteString.copyFromUtf8("payment"))
                    .build();
            assertThat(script.call(EU, keyedPut).hasTransaction()).isTrue();
            script.write(EU, "key", "new");
            BooleanSupplier hasFailedRead =
                    FeedTest.damageFirstRead(script, key -> SystemKeys.isBackedUp(Slice.copyOf(key)));

            agent.start();

            script.waitUntil(hasFailedRead);
            script.waitUntil(() -> script.getHealth().listProblems().isEmpty());
            script.runForMillis(3_000);
            awaitBackup(script, checkers.get(EU));
        });
    }

    /** Each snapshot spans later writes, whose journal records expire before the slow agent reads them. */
    @Test
    void publishesNoRestorePointWhileSnapshotsExpireUnfinished() {
        runWithBackups(1, FaultScript.createSettings(1_000), HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(US).agent;
            IntStream.range(0, 8).forEach(index -> script.write(EU, "key" + index, "v".repeat(1_000)));
            agent.holdsPagesWithEvents = true;
            moveUntilServed(script, EU, US);

            for (int index = 0; index < 40; index++) {
                script.write(US, "key", "value" + index);
                script.runForMillis(700);
                if (!agent.heldPages.isEmpty()) {
                    agent.heldPages.removeFirst().run();
                }
            }

            agent.holdsPagesWithEvents = false;
            agent.heldPages.forEach(Runnable::run);
            awaitBackup(script, checkers.get(US));
        });
    }

    @Test
    void storesNoStagedRecords() {
        runWithBackups(HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent destination = checkers.get(US).agent;
            script.cutLinks((from, to) -> from.jurisdiction == US && to.jurisdiction == EU);
            int attempt = script.startMove(EU, US);
            script.waitUntil(() -> readNewest(script, destination).getHeader().getGeneration() == attempt);
            assertThat(readNewest(script, destination).getMatch()).isEqualTo(BackupMatch.BACKUP_MATCH_NONE);
            assertThat(destination.device.containsMarker(script.customer)).isFalse();

            script.healLinks();
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            awaitBackup(script, checkers.get(US));
            assertThat(destination.device.containsMarker(script.customer)).isTrue();
        });
    }

    @Test
    void erasesOnFullDiskAndCatchesUpWhenThereIsSpace() {
        runWithBackups(HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(EU).agent;
            agent.device.disk.setCapacityBytes(agent.device.disk.getUsedBytes());
            for (int index = 0; agent.createReport().getProblem().isEmpty(); index++) {
                assertThat(index).isLessThan(2_000);
                script.write(EU, "key" + index, "v".repeat(2_000));
            }
            assertThat(agent.createReport().getProblem()).isEqualTo("the repository's volume is full");
            assertThat(readNewest(script, agent).getRecordsList()).isNotEmpty();

            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            int returnAttempt = moveUntilServed(script, US, EU);
            agent.device.disk.setCapacityBytes(Long.MAX_VALUE);

            script.waitForMove(returnAttempt, MoveState.MOVE_STATE_DONE);
            awaitBackup(script, checkers.get(EU));
        });
    }

    @Test
    void purgeKeepsHistoryUntilFeedBringsNewSnapshot() {
        runWithBackups(HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(EU).agent;
            agent.holdsPagesWithEvents = true;
            script.write(EU, "key", "new");
            script.waitUntil(() -> !agent.heldPages.isEmpty());
            int attempt = startPurge(script);
            script.runForMillis(8_000);
            assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly(agent.backup.name());
            assertThat(listValues(readNewest(script, agent))).containsExactly("old");

            agent.holdsPagesWithEvents = false;
            agent.heldPages.forEach(Runnable::run);

            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
            awaitBackup(script, checkers.get(EU));
        });
    }

    @Test
    void purgeOfQuarantinedCustomerEndsAfterRelease() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            backups.getAgent(EU).stop(false);
            int attempt = startPurge(script);
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_ERASING);
            script.cluster.monitor.quarantine.allowOperatorMark(EU, script.customer.digest());
            ExpirySteps.sendRequest(
                    script,
                    script.customer
                            .createRequest()
                            .setTransactionAudit(TransactionAudit.newBuilder().setQuarantine(true))
                            .build());
            backups.getAgent(EU).start();
            script.runForMillis(20_000);
            assertThat(script.getMove(EU, attempt).getWaitingForList())
                    .containsExactly(backups.getAgent(EU).backup.name());

            ExpirySteps.sendRequest(script, QuarantineSteps.createRelease(script.customer));

            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void refusesRepositoryWhoseMetadataIsDamaged() {
        runWithBackups(HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(EU).agent;
            agent.stop(true);
            for (String path : agent.device.disk.listPaths()) {
                if (path.contains("/manifest-")) {
                    agent.device.disk.corruptBit(path, 8);
                }
            }

            assertThatThrownBy(agent::start)
                    .isInstanceOf(BackupException.class)
                    .hasMessageContaining("metadata is damaged");
        });
    }

    @Test
    void verificationFindsDamageAndAgentTakesNewSnapshot() {
        runWithBackups(HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(EU).agent;
            assertThat(verifyRepository(script, agent).getDamagedCustomerCount())
                    .isZero();
            agent.device.corrupted = true;
            agent.device.corruptRecords(script.customer);

            assertThat(verifyRepository(script, agent).getDamagedCustomerCount())
                    .isEqualTo(1);

            awaitBackup(script, checkers.get(EU));
            assertThat(verifyRepository(script, agent).getDamagedCustomerCount())
                    .isZero();
        });
    }

    /** The keys are prefixes of each other, and one has more versions than a scan passes. */
    @Test
    void readsEveryTimeOfItsRetentionAndDropsOlderVersions() {
        runWithBackups(8, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(EU).agent;
            long firstTime = agent.createReport().getRestorePoint();
            List<String> keys = List.of("a", "a\0", "a\0\0", "a\0b", "a\1", "ab");
            for (int index = 0; index < 300; index++) {
                OperationType type =
                        index % 5 == 4 ? OperationType.OPERATION_TYPE_DELETE : OperationType.OPERATION_TYPE_PUT;
                Operation.Builder operation = Operation.newBuilder()
                        .setType(type)
                        .setKey(ByteString.copyFromUtf8(keys.get(index % 2 == 0 ? 0 : index / 2 % keys.size())));
                assertThat(script.call(EU, script.createTransaction(operation)).hasTransaction())
                        .isTrue();
            }
            awaitBackup(script, checkers.get(EU));
            assertThat(agent.countStoredRecords(script.customer.digest())).isGreaterThan(400);

            BackupQuery malformed = BackupQuery.newBuilder()
                    .setTime(agent.createReport().getRestorePoint())
                    .setPosition(BackupPosition.getDefaultInstance())
                    .build();
            assertThatThrownBy(() -> agent.getShard(Digest.MIN).readPage(malformed))
                    .hasMessageContaining("malformed position");

            script.runForMillis(12_000);

            // Beside the live records, it has the id, the chains and the last write.
            assertThat(agent.countStoredRecords(script.customer.digest()))
                    .isEqualTo(readNewest(script, agent).getRecordsCount() + 2);
            assertThatThrownBy(() -> agent.readCustomer(script.customer.digest(), firstTime))
                    .hasMessageContaining("is outside the backup, which reaches from");
            awaitBackup(script, checkers.get(EU));
        });
    }

    @Test
    void restoreFailsAfterAnyWriteSinceItsPreview() {
        runWithBackups(HOUR_SECONDS, (script, _) -> {
            long previewedVersion = script.call(EU, script.createPut("key", "previewed"))
                    .getTransaction()
                    .getVersion();
            script.write(EU, "key", "deposit");
            RestoreRecords.Builder restore = RestoreRecords.newBuilder()
                    .setCustomerId(script.customer.id())
                    .setExpectedVersion(previewedVersion)
                    .setRestoredVersion(1)
                    .addOperations(script.createOperation(OperationType.OPERATION_TYPE_DELETE, "key"));

            Response response = script.await(script.startUnrecordedCall(
                    script.customer.createRequest().setRestoreRecords(restore).build()));

            assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_CONDITION_FAILED);
            assertThat(script.read(EU, "key")).isEqualTo("deposit");
        });
    }

    @Test
    void keepsWritesThatRecoveryHasLost() {
        runWithBackups(HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(EU).agent;
            List<SimulatedDisk.Snapshot> snapshots = RegionRecoveryTest.takeSnapshots(script, EU);
            script.write(EU, "key", "lost");
            awaitBackup(script, checkers.get(EU));
            long time = agent.createReport().getRestorePoint();

            LostArrivalRecoveryTest.recoverFromSnapshots(script, EU, snapshots);
            awaitBackup(script, checkers.get(EU));

            assertThat(listValues(readNewest(script, agent))).containsExactly("old");
            assertThat(listValues(agent.readCustomer(script.customer.digest(), time)))
                    .containsExactly("lost");
        });
    }

    @Test
    void followsRecoveryThatDiscardsTimesOfWrongClocks() {
        runWithBackups(HOUR_SECONDS, (script, checkers) -> {
            List<SimulatedDisk.Snapshot> snapshots = RegionRecoveryTest.takeSnapshots(script, EU);
            long stepMillis = TimeUnit.DAYS.toMillis(3);
            script.cluster.listMachines(EU).forEach(machine -> machine.clock.stepWallClock(stepMillis));
            script.runForMillis(3_000);
            script.write(EU, "key", "lost");
            awaitBackup(script, checkers.get(EU));
            script.cluster.listMachines(EU).forEach(machine -> machine.clock.stepWallClock(-stepMillis));

            LostArrivalRecoveryTest.recoverFromSnapshots(script, EU, snapshots);
            script.write(EU, "key", "new");

            awaitBackup(script, checkers.get(EU));
            assertThat(listValues(readNewest(script, checkers.get(EU).agent))).containsExactly("new");
        });
    }

    @Test
    void keepsLostCustomerUntilItIsErased() {
        runWithBackups(HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(US).agent;
            List<SimulatedDisk.Snapshot> snapshots = moveAfterAbortedArrival(script);
            awaitBackup(script, checkers.get(US));

            LostArrivalRecoveryTest.recoverFromSnapshots(script, US, snapshots);
            script.waitUntil(
                    () -> readNewest(script, agent).getHeader().getPlacement().getLost());
            assertThat(listValues(readNewest(script, agent))).containsExactly("old");

            script.waitForMoveReport(US, RegionRecoveryTest.startErasure(script, US), MoveState.MOVE_STATE_DONE);
            assertThat(agent.device.containsMarker(script.customer)).isFalse();
        });
    }

    @Test
    void moveAbroadWaitsForCopyOfForgottenArrival() {
        runWithBackups(HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(US).agent;
            List<SimulatedDisk.Snapshot> sourceSnapshots = RegionRecoveryTest.takeSnapshots(script, EU);
            List<SimulatedDisk.Snapshot> destinationSnapshots = RegionRecoveryTest.takeSnapshots(script, US);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            awaitBackup(script, checkers.get(US));
            agent.stop(false);
            Runnable endSourceLoss = RegionRecoveryTest.restoreSnapshots(script, EU, sourceSnapshots, true);
            Runnable endDestinationLoss = RegionRecoveryTest.restoreSnapshots(script, US, destinationSnapshots, true);
            script.cluster.getRecoveryOperator(US).start();
            script.recoverJurisdiction(EU, endSourceLoss);
            endDestinationLoss.run();

            int attempt = script.startMove(EU, BR);
            script.runForMillis(15_000);
            assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly("lost disks of us");
            agent.start();
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);

            assertThat(agent.device.containsMarker(script.customer)).isFalse();
        });
    }

    static void runWithBackups(long retentionSeconds, BiConsumer<FaultScript, List<BackupChecker>> steps) {
        runWithBackups(900, ShardSettings.DEFAULT, retentionSeconds, steps);
    }

    static void runWithBackups(
            int feedRetentionSeconds,
            ShardSettings settings,
            long retentionSeconds,
            BiConsumer<FaultScript, List<BackupChecker>> steps) {
        Topology topology = SimulatedBackupAgent.addBackups(
                FeedConsumer.enableFeeds(ScaleSimulation.createTopology(1, 2), feedRetentionSeconds), retentionSeconds);
        FaultScript.runWithoutCustomer(topology, settings, script -> {
            List<BackupChecker> checkers = BackupChecker.createCheckers(script.cluster);
            checkers.forEach(checker -> checker.agent.start());
            script.initializeCustomer();
            checkers.forEach(checker -> awaitBackup(script, checker));
            steps.accept(script, checkers);
        });
    }

    /**
     * Moves the customer to {@code us}, and returns the disks there from before its arrival. They have an aborted one, so their
     * recovery raises the generation above that of the backup's records.
     */
    static List<SimulatedDisk.Snapshot> moveAfterAbortedArrival(FaultScript script) {
        script.cutLinks((from, to) -> from.jurisdiction == US && to.jurisdiction == EU);
        int abortedAttempt = script.startMove(EU, US);
        script.abortMove(EU, abortedAttempt);
        script.healLinks();
        script.waitForMove(abortedAttempt, MoveState.MOVE_STATE_ABORTED);
        List<SimulatedDisk.Snapshot> snapshots = RegionRecoveryTest.takeSnapshots(script, US);
        script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
        return snapshots;
    }

    /** Returns the attempt of a move that cannot be done before the agent of {@code destination} has the customer. */
    static int moveUntilServed(FaultScript script, int source, int destination) {
        int attempt = script.startMove(source, destination);
        script.waitUntil(() -> script.getMove(source, attempt)
                .getWaitingForList()
                .equals(List.of("backup in " + Scenario.JURISDICTIONS.get(destination))));
        return attempt;
    }

    static int startPurge(FaultScript script) {
        Request purge = script.customer
                .createRequest()
                .setStartMove(
                        StartMove.newBuilder().setDestinationJurisdiction("eu").setPurge(true))
                .build();
        return MoveId.parse(script.call(EU, purge).getMove().getMoveId()).attempt();
    }

    static void awaitBackup(FaultScript script, BackupChecker checker) {
        script.runForMillis(100);
        script.waitUntil(() -> checker.findDifference(script.customer) == null);
    }

    static BackupCustomer readNewest(FaultScript script, SimulatedBackupAgent agent) {
        return agent.readCustomer(script.customer.digest(), agent.createReport().getRestorePoint());
    }

    static List<String> listValues(BackupCustomer copy) {
        return BackupChecker.listUserRecords(copy).stream()
                .map(record -> record.getValue().toStringUtf8())
                .toList();
    }

    static BackupVerification verifyRepository(FaultScript script, SimulatedBackupAgent agent) {
        CompletableFuture<BackupVerification> result = new CompletableFuture<>();
        agent.getShard(script.customer.digest()).verifyRepository(result::complete);
        script.waitUntil(result::isDone);
        return result.join();
    }

    static void editMap(FaultScript script, int jurisdiction, Function<Topology, Topology.Jurisdiction> edit) {
        MapEditor editor = new MapEditor(script.cluster, jurisdiction);
        editor.addEdit("change the backup agents", false, (topology, _) -> edit.apply(topology));
        script.waitUntil(() -> editor.findPendingEdit() == null);
    }
}

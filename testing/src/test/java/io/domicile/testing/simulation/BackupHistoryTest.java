package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.BackupTest.HOUR_SECONDS;
import static io.domicile.testing.simulation.BackupTest.awaitBackup;
import static io.domicile.testing.simulation.BackupTest.listValues;
import static io.domicile.testing.simulation.BackupTest.readNewest;
import static io.domicile.testing.simulation.BackupTest.runWithBackups;
import static io.domicile.testing.simulation.BackupTest.startPurge;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.backup.BackupStates;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Digest;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.MoveStatus;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.PartitionProgress;
import io.domicile.protocol.wire.PrepareRestore;
import io.domicile.protocol.wire.RepositoryState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.SimulatedDisk;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup agent keeps a history until its successor is durable, and publishes no restore point that lacks a customer's writes. */
class BackupHistoryTest {
    private static final ShardSettings SMALL_PAGES = FaultScript.createSettings(1_000);
    private static final int DOCUMENT_COUNT = 8;
    private static final String DOCUMENT_VALUE = "v".repeat(1_000);
    private static final String DELETED_VALUE = "deleted passport";

    @Test
    void takesNoSecondSnapshotIfCleanerFindsTheFirstUnfinished() {
        runWithBackups(900, SMALL_PAGES, 8, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(US).agent;
            writeDocuments(script, DOCUMENT_COUNT);
            agent.stop(false);
            BackupTest.moveUntilServed(script, EU, US);
            List<ChangeEvent> events = new ArrayList<>();
            agent.pageEditor = page -> {
                events.addAll(page.getEventsList());
                return page;
            };
            agent.holdsPagesWithEvents = true;
            agent.start();
            deliverPage(script, agent);
            script.runForMillis(2_000);

            releasePages(agent);

            awaitBackup(script, checkers.get(US));
            script.runForMillis(2_000);
            assertThat(events).filteredOn(ChangeEvent::getLast).hasSize(1);
        });
    }

    @Test
    void storesWritesThatPrecedeQuarantine() {
        runWithBackups(900, SMALL_PAGES, HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(EU).agent;
            agent.stop(false);
            writeDocuments(script, DOCUMENT_COUNT);
            long version = script.call(EU, script.createPut("key", "new"))
                    .getTransaction()
                    .getVersion();
            long writeTime = script.cluster
                    .monitor
                    .getTracker(script.customer)
                    .getStoredHeader(EU)
                    .getCommitTime();
            callOperator(
                    script,
                    EU,
                    createRestore(
                            script,
                            RestoreRecords.newBuilder()
                                    .setExpectedVersion(version)
                                    .setHasMore(true)));

            agent.start();
            awaitNewRestorePoint(script, agent);

            BackupCustomer copy = agent.readCustomer(script.customer.digest(), writeTime);
            assertThat(copy.getMatch()).isEqualTo(BackupMatch.BACKUP_MATCH_EXACT);
            assertThat(listValues(copy)).hasSize(DOCUMENT_COUNT + 1).contains("new");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsUnreadWritesOfCustomerWhoIsDamagedOnEveryReplica(boolean hasUnreadWrite) {
        runWithBackups(HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(EU).agent;
            agent.stop(false);
            script.call(EU, hasUnreadWrite ? script.createPut("key", "new") : script.createRehome(1));
            FeedTest.damageAllReplicas(script);
            // The checker allows a gap in the history only after damage.
            script.getNode(EU, 2).getDevice().corrupted = true;

            agent.start();
            awaitNewRestorePoint(script, agent);

            BackupCustomer copy = readNewest(script, agent);
            assertThat(copy.getMatch()).isEqualTo(BackupMatch.BACKUP_MATCH_EARLIER);
            assertThat(BackupStates.mayLackWrites(copy)).isEqualTo(hasUnreadWrite);
        });
    }

    /** The erasure of the damaged history becomes durable before the request for the repair does only in some rounds. */
    @Test
    void repeatsRepairAfterCrashBeforeItPublishesRestorePoint() {
        runWithBackups(900, SMALL_PAGES, HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(EU).agent;
            writeDocuments(script, DOCUMENT_COUNT);
            agent.device.corrupted = true;
            for (int crashDelayMillis = 20; crashDelayMillis < 200; crashDelayMillis += 30) {
                awaitNewRestorePoint(script, agent);
                agent.holdsPagesWithEvents = true;
                agent.device.corruptRecords(script.customer);
                BackupTest.verifyRepository(script, agent);
                deliverPage(script, agent);
                script.runForMillis(crashDelayMillis);
                agent.stop(true);
                releasePages(agent);

                agent.start();
                awaitNewRestorePoint(script, agent);

                assertThat(listValues(readNewest(script, agent))).hasSize(DOCUMENT_COUNT + 1);
            }
        });
    }

    @Test
    void purgeErasesHistoryOnlyAfterRestorePointHasNewSnapshot() {
        runWithDeletedValue(DOCUMENT_COUNT, (script, agent) -> {
            agent.holdsPagesWithEvents = true;
            int attempt = startPurge(script);
            deliverPage(script, agent);
            script.runForMillis(3_000);
            agent.stop(true);
            agent.start();

            BackupCustomer copy = readNewest(script, agent);
            assertThat(listValues(copy)).hasSize(DOCUMENT_COUNT + 1);
            assertThat(copy.getHeader().getPlacement().getMovesList())
                    .as("the purges that a seed of these records would finish")
                    .isEmpty();
            assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly(agent.backup.name());

            releasePages(agent);
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
            assertThat(containsDeletedValue(agent)).isFalse();
            assertThat(readNewest(script, agent).getMatch()).isEqualTo(BackupMatch.BACKUP_MATCH_EXACT);
        });
    }

    @Test
    void purgeKeepsWritesThatArriveWhileHistoryIsRewritten() {
        runWithDeletedValue(200, (script, agent) -> {
            int attempt = startPurge(script);

            for (int index = 0; script.getMove(EU, attempt).getState() != MoveState.MOVE_STATE_DONE; index++) {
                assertThat(index).isLessThan(2_000);
                script.write(EU, "account" + index, "value");
            }

            assertThat(containsDeletedValue(agent)).isFalse();
        });
    }

    /** The copy has the store generation with which the departure then erases the history. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void departureErasesUnfinishedCopyOfPurgedHistory(boolean crashes) {
        runWithDeletedValue(200, (script, agent) -> {
            agent.runsBackgroundSteps = false;
            startPurge(script);
            script.runForMillis(1_000);
            awaitNewRestorePoint(script, agent);
            script.runForMillis(3_000);
            long initialCount = countStoredDocuments(agent);
            while (countStoredDocuments(agent) <= initialCount) {
                assertThat(agent.getShard(script.customer.digest()).runBackgroundStep())
                        .isTrue();
                script.runForMillis(20);
            }
            script.runForMillis(3_000);
            assertThat(containsDeletedValue(agent)).isTrue();
            if (crashes) {
                agent.stop(false);
            }
            int attempt = script.startMove(EU, US);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
            agent.start();

            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);

            assertThat(agent.device.containsMarker(script.customer)).isFalse();
            agent.runsBackgroundSteps = true;
        });
    }

    @Test
    void keepsPurgedCustomerWhoseCreationRecoveryHasLost() {
        runWithoutChecker((script, agent) -> {
            List<SimulatedDisk.Snapshot> snapshots = RegionRecoveryTest.takeSnapshots(script, EU);
            script.initializeCustomer();
            script.waitForMoveReport(EU, startPurge(script), MoveState.MOVE_STATE_DONE);
            long time = awaitNewRestorePoint(script, agent);

            LostArrivalRecoveryTest.recoverFromSnapshots(script, EU, snapshots);
            script.waitUntil(() ->
                    agent.getShard(script.customer.digest()).createReport().getReconciledIncarnation() > 0);

            assertThat(listValues(agent.readCustomer(script.customer.digest(), time)))
                    .containsExactly("old");
        });
    }

    @Test
    void erasesCustomerWhoseCreationRecoveryHasLost() {
        runWithoutChecker((script, agent) -> {
            List<SimulatedDisk.Snapshot> snapshots = RegionRecoveryTest.takeSnapshots(script, EU);
            script.initializeCustomer();
            script.waitForMoveReport(EU, startPurge(script), MoveState.MOVE_STATE_DONE);
            awaitNewRestorePoint(script, agent);
            agent.stop(false);
            LostArrivalRecoveryTest.recoverFromSnapshots(script, EU, snapshots);
            Request erasure = TransferScript.createMove(script.customer, "").build();
            assertThat(ExpirySteps.sendRequest(script, erasure).getFailure().getDetail())
                    .contains("backup agent");
            agent.start();

            MoveStatus move = ExpirySteps.sendRequest(script, erasure).getMove();

            script.waitUntil(() -> !agent.device.containsMarker(script.customer));
            script.waitForMoveReport(EU, MoveId.parse(move.getMoveId()).attempt(), MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void purgeReportsCustomerWhoseCreationRecoveryHasLostAsLost() {
        runWithoutChecker((script, agent) -> {
            List<SimulatedDisk.Snapshot> snapshots = RegionRecoveryTest.takeSnapshots(script, EU);
            script.initializeCustomer();
            awaitNewRestorePoint(script, agent);
            LostArrivalRecoveryTest.recoverFromSnapshots(script, EU, snapshots);
            Request.Builder purge = TransferScript.createMove(script.customer, "eu");
            purge.getStartMoveBuilder().setPurge(true);

            assertThat(ExpirySteps.sendRequest(script, purge.build())
                            .getFailure()
                            .getDetail())
                    .contains("quarantined as lost", "customer erase");
        });
    }

    @Test
    void keepsHistoryOfLostCustomerWhoIsRestoredWhileAgentIsDown() {
        runWithBackups(HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(US).agent;
            List<SimulatedDisk.Snapshot> snapshots = BackupTest.moveAfterAbortedArrival(script);
            script.write(US, "key", "payment");
            long time = awaitNewRestorePoint(script, agent);
            agent.stop(false);
            LostArrivalRecoveryTest.recoverFromSnapshots(script, US, snapshots);
            callOperator(
                    script,
                    US,
                    script.customer
                            .createRequest()
                            .setPrepareRestore(PrepareRestore.newBuilder().setAcceptsLostKeys(true)));
            callOperator(
                    script,
                    US,
                    createRestore(script, RestoreRecords.newBuilder().setAcceptsLostKeys(true)));

            agent.start();
            awaitNewRestorePoint(script, agent);

            assertThat(listValues(readNewest(script, agent))).containsExactly("restored");
            assertThat(listValues(agent.readCustomer(script.customer.digest(), time)))
                    .containsExactly("payment");
        });
    }

    /** The edits reproduce a change that a node of release 0.4.0 has skipped, and the state of its agent. */
    @Test
    void renewsSnapshotsAfterPreviousRelease() {
        runWithoutChecker((script, agent) -> {
            script.initializeCustomer();
            writeDocuments(script, 100);
            long earlyTime = awaitNewRestorePoint(script, agent);
            assertThat(agent.createReport().getUnprovenTime()).isZero();
            agent.pageEditor = page -> page.toBuilder().clearEvents().build();
            script.write(EU, "payment", "skipped");
            long damagedTime = awaitNewRestorePoint(script, agent);
            assertThat(listValues(readNewest(script, agent))).doesNotContain("skipped");
            upgradeAgent(agent);
            assertThat(agent.createReport().getUnprovenTime()).isGreaterThanOrEqualTo(damagedTime);

            script.waitUntil(() -> agent.createReport().getUnprovenTime()
                    < agent.createReport().getRestorePoint());

            assertThat(listValues(readNewest(script, agent))).hasSize(102).contains("skipped");
            assertThat(listValues(agent.readCustomer(script.customer.digest(), earlyTime)))
                    .hasSize(101);
            long unprovenTime = agent.createReport().getUnprovenTime();
            assertThat(unprovenTime).isGreaterThanOrEqualTo(damagedTime);
            agent.stop(true);
            agent.storeEditor = _ -> {};
            agent.start();
            awaitNewRestorePoint(script, agent);
            assertThat(agent.createReport().getUnprovenTime()).isEqualTo(unprovenTime);
        });
    }

    /** A declined write raises no version, like the part that only reads at a leader of release 0.4.0. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void renewalGivesNoEarlierStateTheKeyOfALaterPayment(boolean raisesVersion) {
        runWithoutChecker((script, agent) -> {
            script.initializeCustomer();
            awaitNewRestorePoint(script, agent);
            agent.stop(false);
            script.write(EU, "key", "new");
            // The result of a failed condition has the version of the next write.
            for (String suffix : List.of("a", "b")) {
                Request declined =
                        script.createTransaction(script.createOperation(OperationType.OPERATION_TYPE_DELETE, "key")
                                .setIfAbsent(true));
                script.call(EU, new KeyedRequests(Markers.createContentsMarker(0) + suffix, () -> 0).addKey(declined));
            }
            long writeTime = script.cluster
                    .monitor
                    .getTracker(script.customer)
                    .getStoredHeader(EU)
                    .getCommitTime();
            script.runForMillis(2_000);
            agent.storeEditor = BackupHistoryTest::clearCheckedTimes;
            agent.holdsPagesWithEvents = true;
            agent.start();
            script.waitUntil(() -> !agent.heldPages.isEmpty());
            Request payment =
                    script.createTransaction(script.createOperation(OperationType.OPERATION_TYPE_PUT, "payment")
                            .setIfPresent(!raisesVersion));
            script.call(EU, new KeyedRequests(Markers.createContentsMarker(0), () -> 0).addKey(payment));
            script.runForMillis(100);

            releasePages(agent);
            script.waitUntil(() -> agent.createReport().getUnprovenTime()
                    < agent.createReport().getRestorePoint());
            awaitNewRestorePoint(script, agent);

            assertThat(countIdempotencyKeys(agent.readCustomer(script.customer.digest(), writeTime)))
                    .isEqualTo(2);
            assertThat(countIdempotencyKeys(readNewest(script, agent))).isEqualTo(3);
        });
    }

    @Test
    void renewalLeavesRoomForNewChanges() {
        runWithoutChecker((script, agent) -> {
            script.initializeCustomer();
            IntStream.range(0, 200).forEach(index -> script.write(EU, "document" + index, "v".repeat(10_000)));
            awaitNewRestorePoint(script, agent);
            agent.stop(false);
            agent.device.disk.setCapacityBytes(agent.device.disk.getUsedBytes() + 1_500_000);
            agent.storeEditor = BackupHistoryTest::clearCheckedTimes;
            agent.start();

            script.runForMillis(30_000);

            assertThat(agent.createReport().getProblem()).isEmpty();
            script.write(EU, "key", "new");
            long time = awaitNewRestorePoint(script, agent);
            assertThat(listValues(readNewest(script, agent))).contains("new");
            assertThat(agent.createReport().getUnprovenTime()).isEqualTo(time);
            agent.device.disk.setCapacityBytes(Long.MAX_VALUE);
            script.waitUntil(() -> agent.createReport().getUnprovenTime()
                    < agent.createReport().getRestorePoint());
        });
    }

    private static long countIdempotencyKeys(BackupCustomer customer) {
        assertThat(customer.getMatch()).isEqualTo(BackupMatch.BACKUP_MATCH_EXACT);
        return customer.getRecordsList().stream()
                .filter(record -> record.getKey().startsWith(SystemKeys.FIRST_RESULT))
                .count();
    }

    /** Ends the edits of pages, and restarts {@code agent} on the state that one of release 0.4.0 leaves. */
    static void upgradeAgent(SimulatedBackupAgent agent) {
        agent.pageEditor = page -> page;
        agent.stop(false);
        agent.storeEditor = BackupHistoryTest::clearCheckedTimes;
        agent.start();
    }

    private static void clearCheckedTimes(RecordStore store) {
        StoredRecord record = store.getRecord(Digest.MAX, ByteString.copyFromUtf8("state"));
        RepositoryState.Builder state =
                Slice.copyOf(record.getValue()).parseMessage(RepositoryState.parser()).toBuilder();
        state.getPartitionsBuilderList().forEach(PartitionProgress.Builder::clearCheckedTime);
        store.apply(
                Digest.MAX,
                store.getHeader(Digest.MAX),
                /* clear= */ true,
                List.of(record.toBuilder()
                        .setValue(state.build().toByteString())
                        .build()));
    }

    /** Runs {@code steps} with the agent of {@code eu}, before the customer exists. */
    static void runWithoutChecker(BiConsumer<FaultScript, SimulatedBackupAgent> steps) {
        Topology topology = SimulatedBackupAgent.addBackups(
                FeedConsumer.enableFeeds(ScaleSimulation.createTopology(1, 2), 900), HOUR_SECONDS);
        FaultScript.runWithoutCustomer(topology, SMALL_PAGES, script -> {
            SimulatedBackupAgent agent = new SimulatedBackupAgent(
                    script.cluster, EU, script.cluster.maps.getMap(EU).backups().getFirst());
            agent.start();
            awaitNewRestorePoint(script, agent);
            steps.accept(script, agent);
        });
    }

    /** Runs {@code steps} once the history has {@link #DELETED_VALUE}, and then compares the backup with the nodes. */
    private static void runWithDeletedValue(int documentCount, BiConsumer<FaultScript, SimulatedBackupAgent> steps) {
        runWithBackups(900, SMALL_PAGES, HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(EU).agent;
            writeDocuments(script, documentCount);
            script.write(EU, "passport", DELETED_VALUE);
            script.call(
                    EU,
                    script.createTransaction(script.createOperation(OperationType.OPERATION_TYPE_DELETE, "passport")));
            awaitNewRestorePoint(script, agent);
            assertThat(containsDeletedValue(agent)).isTrue();
            steps.accept(script, agent);
            awaitBackup(script, checkers.get(EU));
        });
    }

    private static boolean containsDeletedValue(SimulatedBackupAgent agent) {
        return agent.device.disk.containsBytes(DELETED_VALUE.getBytes(StandardCharsets.UTF_8));
    }

    private static long countStoredDocuments(SimulatedBackupAgent agent) {
        return agent.device.disk.listPaths().stream()
                .mapToLong(path -> agent.device.readFile(path).split(DOCUMENT_VALUE, -1).length - 1)
                .sum();
    }

    private static void writeDocuments(FaultScript script, int count) {
        IntStream.range(0, count).forEach(index -> script.write(EU, "document" + index, DOCUMENT_VALUE));
    }

    /** Returns the first restore point after the present time. */
    static long awaitNewRestorePoint(FaultScript script, SimulatedBackupAgent agent) {
        long time = TimeUnit.MILLISECONDS.toMicros(agent.device.machine.clock.getWallMillis() + 100);
        script.waitUntil(() -> agent.createReport().getRestorePoint() > time);
        return agent.createReport().getRestorePoint();
    }

    private static void deliverPage(FaultScript script, SimulatedBackupAgent agent) {
        script.waitUntil(() -> !agent.heldPages.isEmpty());
        agent.heldPages.removeFirst().run();
    }

    private static void releasePages(SimulatedBackupAgent agent) {
        agent.holdsPagesWithEvents = false;
        agent.heldPages.forEach(Runnable::run);
        agent.heldPages.clear();
    }

    static Request.Builder createRestore(FaultScript script, RestoreRecords.Builder part) {
        return script.customer
                .createRequest()
                .setRestoreRecords(part.setCustomerId(script.customer.id())
                        .addOperations(script.createOperation(OperationType.OPERATION_TYPE_PUT, "key")
                                .setValue(ByteString.copyFromUtf8("restored"))));
    }

    static void callOperator(FaultScript script, int jurisdiction, Request.Builder request) {
        Response response = script.await(script.startUnrecordedCall(jurisdiction, request.build()));
        assertThat(response.hasPlacement()).as("%s", response).isTrue();
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.LogPriority;
import io.domicile.storage.wal.LogSettings;
import io.domicile.testing.KnownBugException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Work that frees a lock or space continues on full disks. */
class FullDiskCleanupTest {
    private static final int OBSERVATION_MILLIS = 30_000;
    private static final int EXPIRING_RECORD_COUNT = 500;

    /** It exceeds all the space that the log preallocates for other records. */
    private static final int HUGE_PART_BYTES = 300_000;

    @Test
    void releasesLockOfDeadCoordinator() {
        FaultScript.runWithNeighbors(FullDiskErasureTest.CUSTOMER_COUNT, ShardSettings.DEFAULT, script -> {
            Response read = readPayerOnFullDisks(script, script.customer, TransferScript.DECIDE, 0);

            assertThat(read.getFailure().getDetail()).isEmpty();
            assertThat(read).matches(Response::hasTransaction);
        });
    }

    @Test
    void releasesLockOfLargeCommittedPart() {
        FaultScript.runWithNeighbors(FullDiskErasureTest.CUSTOMER_COUNT, ShardSettings.DEFAULT, script -> {
            Customer payee = script.neighbors.get(script.neighbors.size() - 2);
            Response read = readPayerOnFullDisks(script, payee, TransferScript.RESOLVE, 4_000);

            assertThat(read.getFailure().getDetail()).isEmpty();
            assertThat(read).matches(Response::hasTransaction);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releasesLockOfPartThatExceedsLogHeadroom(boolean restartsNodes) {
        FaultScript.runWithNeighbors(FullDiskErasureTest.CUSTOMER_COUNT, ShardSettings.DEFAULT, script -> {
            Customer payer = abandonHugePayment(script);
            if (restartsNodes) {
                script.cluster.listNodes(EU).forEach(node -> node.crash(/* losesPower= */ false));
                script.waitUntilSettled();
            }
            FullDiskErasureTest.fillDisksAndEraseCustomers(script, script.cluster.listNodes(EU));

            Response read = readAfterResolution(script, payer);

            assertThat(read.getFailure().getDetail()).isEmpty();
            assertThat(read.getTransaction().getResults(0).getValue().size()).isEqualTo(HUGE_PART_BYTES);
        });
    }

    @Test
    @ExpectedToFail(value = "An ordinary write can exceed the log's headroom", withExceptions = KnownBugException.class)
    void releasesLockAfterWriteThatExceedsLogHeadroom() {
        FaultScript.runWithNeighbors(FullDiskErasureTest.CUSTOMER_COUNT, ShardSettings.DEFAULT, script -> {
            Customer payer = abandonHugePayment(script);
            FullDiskErasureTest.eraseCustomersOnFullDisks(script);

            Response read = readAfterResolution(script, payer);

            KnownBugException.throwIf(!read.hasTransaction(), read.getFailure().getDetail());
        });
    }

    @Test
    void unresolvedDecisionLeavesLogSpaceForErasure() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            script.cluster.nodes.forEach(node -> node.failedWorkRequests = TransferScript.RESOLVE);
            transfers.payUntil(TransferScript.RESOLVE, "payment");
            transfers.coordinator.kill();
            fillDisks(script, EU);
            script.runForMillis(4 * OBSERVATION_MILLIS);

            Response erasure = script.await(FullDiskErasureTest.startErasure(script, script.neighbors.getFirst()));

            assertThat(erasure.getFailure().getDetail()).isEmpty();
            assertThat(erasure).matches(Response::hasMove);
            script.cluster.nodes.forEach(node -> node.failedWorkRequests = _ -> false);
            script.waitUntil(() -> !transfers.getHeader(transfers.payee).hasWork());
            transfers.assertPaid(10);
        });
    }

    @Test
    void releasesLockOfSmallPartThatReplacesLargeRecord() {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;

            replaceLargeRecordOnFullDisks(backups);

            assertThat(script.cluster.listNodes(EU))
                    .allMatch(node -> node.findShard(0).log.hasSpaceFor(LogPriority.ERASURE));
            assertThat(script.read(EU, "document")).isEqualTo("small");
        });
    }

    @Test
    @ExpectedToFail(value = "Full disks store no large replaced record", withExceptions = KnownBugException.class)
    void backupHasLargeRecordThatSmallPartHasReplaced() {
        BackupScript.run(backups -> {
            long time = replaceLargeRecordOnFullDisks(backups);

            backups.script
                    .cluster
                    .listNodes(EU)
                    .forEach(node -> node.getDevice().disk.setCapacityBytes(Long.MAX_VALUE));
            backups.getAgent(EU).start();
            backups.waitForRestorePoint(EU);

            List<String> values = backups.readExactValues(EU, time);
            KnownBugException.throwIf(values.isEmpty(), "the backup has no state of that time");
            assertThat(values).extracting(String::length).containsExactly(HUGE_PART_BYTES, "old".length());
        });
    }

    @Test
    void deletesExpiredRecord() {
        FaultScript.run(script -> {
            ExpirySteps.putRecord(script, "token", "v".repeat(200_000), 10);
            script.cluster.listNodes(EU).forEach(node -> node.getDevice().disk.setCapacityBytes(0));
            script.waitUntil(() -> !script.getHealth().acceptsWrites());
            assertThat(script.sumCounters(EU, "records_expired")).isZero();

            script.runForMillis(OBSERVATION_MILLIS);

            long expiredCount = script.sumCounters(EU, "records_expired");
            assertThat(expiredCount).as("records_expired").isOne();
        });
    }

    /** With two full disks, the leader has space and knows that of the followers only from their heartbeats. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void expiryLeavesLogSpaceForErasure(int fullNodeCount) {
        FaultScript.runWithNeighbors(1, ShardSettings.DEFAULT, script -> {
            for (int index = 0; index < EXPIRING_RECORD_COUNT; index++) {
                ExpirySteps.putRecord(script, "token" + index, "v", 20 + index / 10);
            }
            // These unsaved changes need more space than the store has reserved.
            script.write(EU, "large", "v".repeat(200_000));
            script.cluster
                    .listNodes(EU)
                    .reversed()
                    .subList(0, fullNodeCount)
                    .forEach(node -> node.getDevice().disk.setCapacityBytes(0));
            script.runForMillis(3 * OBSERVATION_MILLIS);

            Response erasure = script.await(FullDiskErasureTest.startErasure(script, script.neighbors.getFirst()));

            assertThat(erasure.getFailure().getDetail()).isEmpty();
            assertThat(erasure).matches(Response::hasMove);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void readsOfExpiredRecordsLeaveLogSpaceForErasure(int fullNodeCount) {
        FaultScript.runWithNeighbors(1, ShardSettings.DEFAULT, script -> {
            for (int index = 0; index < EXPIRING_RECORD_COUNT; index++) {
                ExpirySteps.putRecord(script, "token" + index, "v", 20 + index / 10);
            }
            script.write(EU, "large", "v".repeat(200_000));
            script.cluster
                    .listNodes(EU)
                    .reversed()
                    .subList(0, fullNodeCount)
                    .forEach(node -> node.getDevice().disk.setCapacityBytes(0));
            script.runForMillis(3 * OBSERVATION_MILLIS);
            long sweptCount = script.sumCounters(EU, "records_expired");
            int index = EXPIRING_RECORD_COUNT;
            do {
                assertThat(--index).as("index of the next expired record").isNotNegative();
            } while (ExpirySteps.sendRequest(script, script.createGet("token" + index))
                    .hasTransaction());

            Response erasure = script.await(FullDiskErasureTest.startErasure(script, script.neighbors.getFirst()));

            assertThat(script.sumCounters(EU, "records_expired")).isGreaterThan(sweptCount);
            assertThat(erasure.getFailure().getDetail()).isEmpty();
            assertThat(erasure).matches(Response::hasMove);
        });
    }

    /** The deletions exceed the log's headroom. Only the followers are full, so the leader learns of their log space from heartbeats. */
    @Test
    void expiryOfLongKeysLeavesLogSpaceForErasure() {
        FaultScript.runWithNeighbors(1, ShardSettings.DEFAULT, script -> {
            preallocateDefaultHeadroom(script);
            String prefix = "k".repeat(450);
            long deadlineMillis = ExpirySteps.getWallMillis(script) + 20_000;
            ExpirySteps.putRecords(script, prefix, 128, "v", deadlineMillis);
            script.cluster
                    .listNodes(EU)
                    .subList(1, 3)
                    .forEach(node -> node.getDevice().disk.setCapacityBytes(0));
            script.runForMillis(deadlineMillis + 10_000 - ExpirySteps.getWallMillis(script));
            long sweptCount = script.sumCounters(EU, "records_expired");
            for (int count = 0; count < 3; count++) {
                Request scan = ExpirySteps.createScan(script, prefix);
                assertThat(script.await(script.askNode(script.getNode(EU, 0), scan)))
                        .matches(Response::hasFailure);
            }

            Response erasure = script.await(FullDiskErasureTest.startErasure(script, script.neighbors.getFirst()));

            assertThat(erasure.getFailure().getDetail()).isEmpty();
            assertThat(erasure).matches(Response::hasMove);
            assertThat(script.sumCounters(EU, "records_expired")).isGreaterThan(sweptCount);
        });
    }

    private static void preallocateDefaultHeadroom(FaultScript script) {
        LogSettings small = LogSettings.SIMULATION;
        LogSettings large = LogSettings.DEFAULT;
        for (SimulatedNode node : script.cluster.listNodes(EU)) {
            node.logSettings = new LogSettings(
                    small.sectorBytes(),
                    small.blockBytes(),
                    small.segmentBytes(),
                    large.reserveBytes(),
                    large.headroomBytes(),
                    large.reserveBytes() + large.headroomBytes());
            node.holdDown(/* losesPower= */ false);
            node.release();
            script.runForMillis(5_000);
        }
        script.waitUntilSettled();
    }

    /** {@link FaultScript#customer} must reside in {@code jurisdiction}. */
    static void fillDisks(FaultScript script, int jurisdiction) {
        // These unsaved changes need more space than the store has reserved.
        script.write(jurisdiction, "large", "v".repeat(200_000));
        script.cluster
                .listNodes(jurisdiction)
                .forEach(node -> node.getDevice().disk.setCapacityBytes(0));
        script.runForMillis(1_000);
    }

    /** Resolves a small part after a purge that the agent has missed. Returns a time between the purge and that part. */
    private static long replaceLargeRecordOnFullDisks(BackupScript backups) {
        FaultScript script = backups.script;
        TransferScript transfers = backups.transfers;
        script.write(EU, "document", "v".repeat(HUGE_PART_BYTES));
        backups.getAgent(EU).stop(false);
        script.waitForMove(PurgeAndHoldTest.startPurge(script), MoveState.MOVE_STATE_ERASING);
        script.runForMillis(3_000);
        long time = backups.takeTime(EU);
        transfers.setAgentsPaused(true);
        transfers.holdSteps(TransferScript.RESOLVE);
        transfers.startTransaction(
                "replacement",
                List.of(
                        script.createPut("document", "small").toBuilder(),
                        TransferScript.createAdd(transfers.payer, 1)));
        script.runForMillis(1_000);
        transfers.coordinator.kill();
        assertThat(transfers.getHeader(transfers.payee).getWork().hasIntent()).isTrue();
        script.cluster.listNodes(EU).forEach(node -> node.getDevice().disk.setCapacityBytes(0));
        script.waitUntil(() -> !script.getHealth().acceptsWrites());

        transfers.setAgentsPaused(false);
        script.runForMillis(5_000);
        return time;
    }

    /** Returns the payer, whose part is decided and not resolved. */
    private static Customer abandonHugePayment(FaultScript script) {
        List<Customer> parties = script.neighbors.reversed().subList(0, 2);
        script.cluster.nodes.forEach(node -> node.skipsWorkRounds = true);
        abandonPayment(script, parties, TransferScript.RESOLVE, HUGE_PART_BYTES);
        // A simulated log allocates only 8 KiB at a time.
        script.runForMillis(10_000);
        return parties.getFirst();
    }

    private static Response readAfterResolution(FaultScript script, Customer payer) {
        script.cluster.nodes.forEach(node -> node.skipsWorkRounds = false);
        script.runForMillis(OBSERVATION_MILLIS);
        return ExpirySteps.sendRequest(script, createRequest(payer, OperationType.OPERATION_TYPE_GET, 0));
    }

    private static Response readPayerOnFullDisks(
            FaultScript script, Customer payee, Predicate<Request> lastStep, int valueBytes) {
        // The erasure of the last neighbor is refused.
        Customer payer = script.neighbors.getLast();
        script.cluster.nodes.forEach(node -> node.skipsWorkRounds = true);
        abandonPayment(script, List.of(payer, payee), lastStep, valueBytes);
        FullDiskErasureTest.eraseCustomersOnFullDisks(script);
        script.cluster.nodes.forEach(node -> node.skipsWorkRounds = false);
        script.runForMillis(OBSERVATION_MILLIS);
        assertThat(script.read(EU, "key")).isEqualTo("old");

        return ExpirySteps.sendRequest(script, createRequest(payer, OperationType.OPERATION_TYPE_GET, 0));
    }

    /** The coordinator dies before it sends {@code lastStep}. Its call is not in the checked history. */
    private static void abandonPayment(
            FaultScript script, List<Customer> parties, Predicate<Request> lastStep, int valueBytes) {
        Cluster cluster = script.cluster;
        AtomicBoolean isPrepared = new AtomicBoolean();
        SimulatedCoordinator coordinator = new SimulatedCoordinator(
                cluster,
                new Recorder(cluster.environment),
                cluster.listClients(EU).getLast().machine,
                cluster.environment.createRandom("coordinator"),
                (request, sender) -> {
                    if (lastStep.test(request)) {
                        isPrepared.set(true);
                    } else {
                        sender.run();
                    }
                });
        coordinator.transactAcross(
                parties,
                parties.stream()
                        .map(party -> createRequest(party, OperationType.OPERATION_TYPE_PUT, valueBytes))
                        .toList(),
                _ -> {});
        script.waitUntil(isPrepared::get);
        coordinator.kill();
    }

    private static Request createRequest(Customer customer, OperationType type, int valueBytes) {
        Request.Builder request = customer.createRequest();
        request.getTransactionBuilder()
                .addOperationsBuilder()
                .setType(type)
                .setKey(ByteString.copyFromUtf8("balance"))
                .setValue(ByteString.copyFromUtf8("v".repeat(valueBytes)));
        return request.build();
    }
}

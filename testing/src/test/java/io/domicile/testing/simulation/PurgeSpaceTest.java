package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.PurgeAndHoldTest.startPurge;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.testing.KnownBugException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Purges on disks that accept writes, but lack the space for a second copy of all stored documents. */
class PurgeSpaceTest {
    private static final ShardSettings SETTINGS = FaultScript.createSettings(4_000, 50_000);
    private static final int DOCUMENT_COUNT = 60;
    private static final String DOCUMENT = "v".repeat(10_000);
    private static final long FREE_BYTES = 450_000;

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void deletedDocumentsNeedNoSpace(int region) {
        FaultScript.run(SETTINGS, script -> {
            writeDocuments(script);
            deleteDocuments(script);
            limitFreeSpace(script, script.getNode(EU, region), FREE_BYTES);

            script.waitForMove(startPurge(script), MoveState.MOVE_STATE_DONE);

            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void waitingPurgeContinuesOnceDocumentsAreDeleted() {
        FaultScript.run(SETTINGS, script -> {
            writeDocuments(script);
            limitFreeSpace(script, script.getNode(EU, 2), FREE_BYTES);
            int attempt = startWaitingPurge(script);

            deleteDocuments(script);

            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void restartOfReplicaWithoutSpaceDoesNotCommitThePurge() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode home = script.getNode(EU, 0);
            writeDocuments(script);
            limitFreeSpace(script, home, FREE_BYTES);
            int attempt = startWaitingPurge(script);

            home.holdDown(/* losesPower= */ false);
            script.runForMillis(5_000);
            home.release();
            script.waitUntilSettled();

            assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly("disk space");
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void restartOfReplicaWithUnsavedChangesDoesNotCommitThePurge(int region) {
        FaultScript.run(FaultScript.createSettings(4_000), script -> {
            SimulatedNode replica = script.getNode(EU, region);
            writeDocuments(script);
            // This suffices for either the checkpoint of the documents or their rewrite.
            limitFreeSpace(script, replica, 4 * FREE_BYTES);
            int attempt = startWaitingPurge(script);

            replica.holdDown(/* losesPower= */ false);
            script.runForMillis(5_000);
            replica.release();
            script.runForMillis(5_000);

            assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly("disk space");
            replica.getDevice().disk.setCapacityBytes(Long.MAX_VALUE);
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    @ExpectedToFail(value = "Each checkpoint logs the held changes again", withExceptions = KnownBugException.class)
    void replicaThatWaitsForSpaceLogsLaterChangesOnce() {
        int changeCount = 100;

        long repeatedCount = countRecordsLoggedDuringErasures(changeCount) - countRecordsLoggedDuringErasures(0);

        KnownBugException.checkPromise(() -> assertThat(repeatedCount).isLessThan(changeCount));
    }

    @Test
    void returningReplicaStartsNoRewriteThatWouldFillItsDisk() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode replica = script.getNode(EU, 2);
            int attempt = commitPurgeWithoutSpace(script, replica);

            assertThat(replica.findShard(0).store.hasCapacity()).isTrue();
            replica.getDevice().disk.setCapacityBytes(Long.MAX_VALUE);
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void returningReplicaWithoutSpaceLeavesItsCustomerToAnotherLeader() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode home = script.getNode(EU, 0);
            int attempt = commitPurgeWithoutSpace(script, home);

            assertThat(script.call(EU, script.createGet("key"))).matches(Response::hasTransaction);
            script.write(EU, "key", "new");
            home.getDevice().disk.setCapacityBytes(Long.MAX_VALUE);
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            script.waitUntilSettled();
        });
    }

    @Test
    void leaderThatLosesItsSpaceAtTheCommitHandsItsCustomerOver() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode home = script.getNode(EU, 0);
            int attempt = commitPurgeAndTakeSpace(script, List.of(home));

            assertThat(script.call(EU, script.createGet("key"))).matches(Response::hasTransaction);
            assertThat(script.getMove(EU, attempt).getState()).isEqualTo(MoveState.MOVE_STATE_ERASING);
            home.spaceReservations.releaseBytes(3 * FREE_BYTES);
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            script.waitUntilSettled();
        });
    }

    @Test
    void shardsOfOneNodeDoNotReserveTheSameSpace() {
        Topology single = ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT);
        Topology topology =
                new Topology(single.clusterId(), single.partitionCount(), 2, single.jurisdictions(), List.of());
        FaultScript.runWithOnlyNeighbors(topology, 2, SETTINGS, script -> {
            script.neighbors.forEach(neighbor ->
                    IntStream.range(0, 4 * DOCUMENT_COUNT).forEach(index -> writeDocument(script, neighbor, index)));
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            nodes.forEach(node -> limitFreeSpace(script, node, 8 * FREE_BYTES));

            startNeighborPurges(script);

            script.waitUntil(() -> nodes.stream()
                    .allMatch(node -> script.neighbors.stream()
                            .allMatch(neighbor ->
                                    node.findShard(topology.getShard(topology.getPartition(neighbor.digest())))
                                                    .store
                                                    .getHeader(neighbor.digest())
                                                    .getGeneration()
                                            > 0)));
        });
    }

    @Test
    void erasureOvertakesRewriteOfOneReplicaThatWaitsForSpace() {
        FaultScript.run(SETTINGS, script -> {
            commitPurgeWithoutSpace(script, script.getNode(EU, 2));
            assertThat(isDocumentStored(script)).isTrue();

            requestErasure(script);

            assertThat(isDocumentStored(script)).isFalse();
        });
    }

    @Test
    @ExpectedToFail(value = "An erasure waits for the rewrite at the leader", withExceptions = KnownBugException.class)
    void erasureOvertakesRewritesOfAllReplicasThatWaitForSpace() {
        FaultScript.run(SETTINGS, script -> {
            commitPurgeAndTakeSpace(script, script.cluster.listNodes(EU));

            requestErasure(script);

            KnownBugException.throwIf(isDocumentStored(script), "a disk has a document");
        });
    }

    @Test
    void replicaThatMissedThePurgeStartsNoCopyThatWouldFillItsDisk() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode replica = script.getNode(EU, 2);
            writeDocuments(script);
            replica.holdDown(/* losesPower= */ false);
            limitFreeSpace(script, replica, FREE_BYTES);
            int attempt = startPurge(script);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);

            replica.release();
            script.runForMillis(20_000);

            assertThat(replica.findShard(0).store.hasCapacity()).isTrue();
            assertThat(script.getMove(EU, attempt).getState()).isEqualTo(MoveState.MOVE_STATE_ERASING);
            replica.getDevice().disk.setCapacityBytes(Long.MAX_VALUE);
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void replicaThatMissedSeveralPurgesCopiesOnlyAsManyCustomersAsFit() {
        FaultScript.runWithNeighbors(6, SETTINGS, script -> {
            SimulatedNode replica = script.getNode(EU, 2);
            script.neighbors.forEach(neighbor ->
                    IntStream.range(0, 2 * DOCUMENT_COUNT).forEach(index -> writeDocument(script, neighbor, index)));
            script.runForMillis(5_000);
            replica.holdDown(/* losesPower= */ false);
            limitFreeSpace(script, replica, 6 * FREE_BYTES);
            startNeighborPurges(script);
            script.runForMillis(20_000);
            assertThat(script.sumCounters(EU, "customers_purged")).isEqualTo(script.neighbors.size());

            replica.release();
            script.runForMillis(60_000);

            assertThat(replica.findShard(0).store.hasCapacity()).isTrue();
            assertThat(replica.spaceReservations.getReservedBytes()).isZero();
            assertThat(script.sumCounters(EU, "moves_done")).isEqualTo(script.neighbors.size());
        });
    }

    private static void startNeighborPurges(FaultScript script) {
        StartMove.Builder purge =
                StartMove.newBuilder().setDestinationJurisdiction("eu").setPurge(true);
        script.neighbors.forEach(neighbor -> script.startUnrecordedCall(
                neighbor.createRequest().setStartMove(purge).build()));
    }

    /** The erasures of other customers, which start checkpoints, follow {@code changeCount} changes that the replica holds. */
    private static long countRecordsLoggedDuringErasures(int changeCount) {
        AtomicLong recordCount = new AtomicLong();
        FaultScript.runWithNeighbors(4, SETTINGS, script -> {
            SimulatedNode replica = script.getNode(EU, 2);
            commitPurgeWithoutSpace(script, replica);
            IntStream.range(0, changeCount).forEach(index -> script.write(EU, "later/" + index, "v"));
            script.runForMillis(5_000);
            long startPosition = replica.findShard(0).log.getLastPosition();
            for (Customer neighbor : script.neighbors) {
                assertThat(script.await(FullDiskErasureTest.startErasure(script, neighbor)))
                        .matches(Response::hasMove);
                script.runForMillis(2_000);
            }
            recordCount.set(replica.findShard(0).log.getLastPosition() - startPosition);
        });
        return recordCount.get();
    }

    /** The disk of {@code replica} loses its free space while that node is down. Returns the attempt of the purge. */
    private static int commitPurgeWithoutSpace(FaultScript script, SimulatedNode replica) {
        writeDocuments(script);
        // Another disk delays the commit. A replica that had missed the start would copy the customer.
        SimulatedNode other = script.getNode(EU, 1);
        limitFreeSpace(script, other, FREE_BYTES);
        int attempt = startWaitingPurge(script);
        replica.holdDown(/* losesPower= */ false);
        limitFreeSpace(script, replica, FREE_BYTES);
        other.getDevice().disk.setCapacityBytes(Long.MAX_VALUE);
        script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
        replica.release();
        script.runForMillis(20_000);
        assertThat(script.getMove(EU, attempt).getState()).isEqualTo(MoveState.MOVE_STATE_ERASING);
        return attempt;
    }

    /** At the commit, the rewrite of another shard reserves most of the free space of {@code nodes}. Returns the attempt of the purge. */
    private static int commitPurgeAndTakeSpace(FaultScript script, List<SimulatedNode> nodes) {
        writeDocuments(script);
        nodes.forEach(node -> limitFreeSpace(script, node, 4 * FREE_BYTES));
        int attempt = startPurge(script);
        script.waitUntil(() -> script.sumCounters(EU, "customers_purged") > 0);
        assertThat(nodes).allMatch(node -> node.spaceReservations.tryReserveBytes(3 * FREE_BYTES, Long.MAX_VALUE));
        script.runForMillis(3_000);
        return attempt;
    }

    private static void requestErasure(FaultScript script) {
        script.call(
                EU,
                script.customer
                        .createRequest()
                        .setStartMove(StartMove.getDefaultInstance())
                        .build());
        script.runForMillis(30_000);
    }

    private static boolean isDocumentStored(FaultScript script) {
        return PurgeAndHoldTest.isStored(script, DOCUMENT.substring(0, 100));
    }

    private static int startWaitingPurge(FaultScript script) {
        int attempt = startPurge(script);
        script.runForMillis(4_000);
        assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly("disk space");
        return attempt;
    }

    private static void limitFreeSpace(FaultScript script, SimulatedNode node, long freeBytes) {
        script.runForMillis(5_000);
        SimulatedDisk disk = node.getDevice().disk;
        disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
        script.runForMillis(2_000);
    }

    private static void writeDocuments(FaultScript script) {
        IntStream.range(0, DOCUMENT_COUNT).forEach(index -> script.write(EU, "document/" + index, DOCUMENT));
        script.runForMillis(5_000);
    }

    private static void deleteDocuments(FaultScript script) {
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            Request deletion = script.createTransaction(
                    script.createOperation(OperationType.OPERATION_TYPE_DELETE, "document/" + index));
            assertThat(script.call(EU, deletion)).matches(Response::hasTransaction);
        }
    }

    static void writeDocument(FaultScript script, Customer customer, int index) {
        Request.Builder write = customer.createRequest();
        write.getTransactionBuilder()
                .addOperationsBuilder()
                .setType(OperationType.OPERATION_TYPE_PUT)
                .setKey(ByteString.copyFromUtf8("document/" + index))
                .setValue(ByteString.copyFromUtf8(DOCUMENT));
        assertThat(script.await(script.startUnrecordedCall(write.build()))).matches(Response::hasTransaction);
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.PurgeAndHoldTest.startPurge;
import static io.domicile.testing.simulation.StoreBacklogTest.delayCheckpoints;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A purge scrubs the log entries of a resident, which a lagging or damaged replica may still need. */
class PurgeReplicationTest {
    private static final int DOCUMENT_COUNT = 100;
    private static final String DOCUMENT = "document ".repeat(500);
    private static final int LINK_BYTES_PER_SECOND = 30_000;
    private static final ShardSettings SETTINGS = FaultScript.createSettings(4_000);
    private static final long CHECKPOINT_BYTES = 100_000;
    private static final ShardSettings SMALL_LOG_SETTINGS =
            SETTINGS.withBufferBytes(CHECKPOINT_BYTES, 5_000, ShardSettings.DEFAULT.maxBacklogBytes());

    @Test
    void returningReplicaLagsAndLeadsNoGroupUntilItHasThePurgedCustomer() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode home = script.getNode(EU, 0);
            writeDocuments(script);
            home.holdDown(/* losesPower= */ false);
            script.write(EU, "key", "new");
            applyPurge(script, script.getNode(EU, 1));
            limitBandwidthTo(script, home);
            long purgeIndex = getHomeGroup(script, script.getNode(EU, 1)).getLastIndex();
            home.release();
            script.waitUntil(
                    () -> home.isRunning() && getHomeGroup(script, home).getLastIndex() >= purgeIndex);

            script.waitUntil(() -> {
                boolean isCopied = isPurged(script, home);
                if (!isCopied) {
                    assertThat(listCustomerGroups(script, home))
                            .noneMatch(group -> group.getCaughtUp() || group.getLeading());
                    assertThat(script.read(EU, "key")).isEqualTo("new");
                }
                return isCopied;
            });
            script.waitUntilSettled();
        });
    }

    @Test
    void rebuiltReplicaIsUntrustedUntilItHasThePurgedCustomer() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode replica = script.getNode(EU, 2);
            writeDocuments(script);
            replica.holdDown(/* losesPower= */ false);
            script.write(EU, "key", "new");
            applyPurge(script, script.getNode(EU, 0));
            limitBandwidthTo(script, replica);
            replica.markUntrusted();
            replica.release();

            script.waitUntil(() -> replica.isRunning()
                    && listCustomerGroups(script, replica).stream().anyMatch(GroupStatus::getRecovering));
            script.waitUntil(() -> listCustomerGroups(script, replica).stream().noneMatch(GroupStatus::getRecovering));

            assertThat(script.getCounter(replica, "merges_started")).isZero();
            assertThat(isPurged(script, replica)).isTrue();
        });
    }

    @Test
    void drainedReplicaStaysUntilItsSuccessorHasThePurgedCustomer() {
        FaultScript.run(SETTINGS, script -> {
            SimulatedNode drained = DrainTest.startDrain(script, 2);
            script.waitUntil(() -> listCustomerGroups(script, drained).stream()
                    .allMatch(group -> group.getMembership().hasIncoming()
                            || group.getMembership().getVoters(2).getNodeId() != drained.nodeId));
            SimulatedNode successor = script.cluster.listNodes(EU).getLast();
            limitBandwidthTo(script, successor);
            writeDocuments(script);
            applyPurge(script, script.getNode(EU, 0));

            script.waitUntil(() -> listCustomerGroups(script, drained).isEmpty());

            assertThat(isPurged(script, successor)).isTrue();
        });
    }

    @Test
    void damagedReplicasKeepTheWriteThatTheLastIntactOneLacks() {
        FaultScript.run(script -> {
            SimulatedNode intact = script.getNode(EU, 2);
            script.runForMillis(1_000);
            intact.holdDown(/* losesPower= */ false);
            script.write(EU, "balance", "100");
            int attempt = startPurge(script);
            // The rewrites find the damage before the commit of the purge is applied.
            markDamagedAtCommit(script, List.of(script.getNode(EU, 0), script.getNode(EU, 1)));
            script.runForMillis(5_000);

            intact.release();
            script.waitUntilSettled();

            assertThat(script.call(EU, script.createGet("key")).hasFailure()).isFalse();
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            assertThat(script.cluster.listNodes(EU)).allSatisfy(node -> {
                assertThat(readReplica(script, node, "key")).isEqualTo("old");
                assertThat(readReplica(script, node, "balance")).isEqualTo("100");
            });
        });
    }

    @Test
    void purgeIsAppliedIfEveryReplicaIsDamaged() {
        FaultScript.run(script -> {
            startPurge(script);
            markDamagedAtCommit(script, script.cluster.listNodes(EU));

            script.waitUntil(() -> script.cluster.listNodes(EU).stream().allMatch(node -> isPurged(script, node)));

            assertThat(script.call(EU, script.createGet("key")).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_RECORDS_DAMAGED);
        });
    }

    /** {@code eu-1} has the purged state, but damaged. The others have an intact one from before the purge. */
    @Test
    void recoveryKeepsIntactCopyFromBeforeThePurge() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            script.write(EU, "large", DOCUMENT);
            script.runForMillis(3_000);
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            List<SimulatedDisk.Snapshot> snapshots = nodes.stream()
                    .map(node -> node.getDevice().disk.takeSnapshot())
                    .toList();
            script.write(EU, "key", "lost");
            script.waitForMove(startPurge(script), MoveState.MOVE_STATE_DONE);
            script.write(EU, "large", DOCUMENT);
            script.runForMillis(3_000);
            nodes.forEach(node -> node.holdDown(/* losesPower= */ true));
            nodes.getFirst().getDevice().corruptRecords(script.customer);
            for (int region = 1; region < nodes.size(); region++) {
                nodes.get(region).getDevice().disk.restoreSnapshot(snapshots.get(region));
                nodes.get(region).markUntrusted();
            }
            Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
            nodes.forEach(SimulatedNode::release);

            script.recoverJurisdiction(EU, endLoss);

            assertThat(script.call(EU, script.createGet("key")).hasFailure()).isFalse();
            assertThat(script.read(EU, "key")).isEqualTo("old");
            script.runForMillis(1_000);
            assertThat(nodes)
                    .allMatch(node -> readReplica(script, node, "large").equals(DOCUMENT));
        });
    }

    @Test
    void followerRetainsFewEntriesWhileItCopiesAPurgedCustomer() {
        FaultScript.runWithNeighbors(1, SMALL_LOG_SETTINGS, script -> {
            SimulatedNode follower = script.getNode(EU, 2);
            writeDocuments(script);
            script.runForMillis(1_000);
            follower.holdDown(/* losesPower= */ false);
            script.write(EU, "key", "new");
            applyPurge(script, script.getNode(EU, 0));
            limitBandwidthTo(script, follower);
            follower.release();

            assertFewRetainedEntries(script, follower);

            assertThat(script.getCounter(follower, "merges_started")).isZero();
            script.waitUntilSettled();
            assertThat(readReplica(script, follower, "key")).isEqualTo("new");
        });
    }

    @Test
    void leaderRetainsFewEntriesWhileItRewritesACustomer() {
        FaultScript.runWithNeighbors(1, SMALL_LOG_SETTINGS, script -> {
            writeDocuments(script);
            script.runForMillis(1_000);
            script.cluster.listNodes(EU).forEach(node -> delayCheckpoints(node, Duration.ofSeconds(20)));
            int attempt = startPurge(script);

            assertFewRetainedEntries(script, script.getNode(EU, 0));

            assertThat(getHomeGroup(script, script.getNode(EU, 0)).getLeading()).isTrue();
            script.cluster.listNodes(EU).forEach(node -> delayCheckpoints(node, Duration.ZERO));
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            assertThat(script.read(EU, "document/0")).isEqualTo(DOCUMENT);
        });
    }

    @Test
    void simultaneousRewritesAddBoundedUnsavedChanges() {
        FaultScript.runWithNeighbors(60, FaultScript.createSettings(4_000, CHECKPOINT_BYTES), script -> {
            SimulatedNode leader = script.getNode(EU, 0);
            script.neighbors.forEach(neighbor -> writeNeighbor(script, neighbor, DOCUMENT.repeat(4)));
            script.runForMillis(3_000);
            delayCheckpoints(leader, Duration.ofMillis(50));
            purgeNeighbors(script);

            assertBoundedUntilNeighborsArePurged(script, leader, 3 * CHECKPOINT_BYTES);
        });
    }

    @Test
    void slowReplicaRewritesPurgedCustomerWithoutACopy() {
        FaultScript.run(FaultScript.createSettings(4_000, CHECKPOINT_BYTES), script -> {
            SimulatedNode replica = script.getNode(EU, 2);
            writeDocuments(script);
            script.runForMillis(1_000);
            delayCheckpoints(replica, Duration.ofMillis(200));

            script.waitForMove(startPurge(script), MoveState.MOVE_STATE_DONE);

            assertThat(script.getCounter(replica, "copy_requests_sent")).isZero();
        });
    }

    /** Each customer fits into the first batch of its copy, which the replica requests for a scrubbed write. */
    @Test
    void copiesOfPurgedCustomersAddBoundedUnsavedChanges() {
        FaultScript.runWithNeighbors(60, FaultScript.createSettings(20_000, CHECKPOINT_BYTES), script -> {
            SimulatedNode replica = script.getNode(EU, 2);
            replica.holdDown(/* losesPower= */ false);
            script.neighbors.forEach(neighbor -> writeNeighbor(script, neighbor, DOCUMENT.repeat(3)));
            purgeNeighbors(script);
            script.runForMillis(3_000);
            replica.release();
            script.waitUntil(replica::isRunning);
            delayCheckpoints(replica, Duration.ofMillis(200));

            assertBoundedUntilNeighborsArePurged(script, replica, 4 * CHECKPOINT_BYTES);
        });
    }

    private static void purgeNeighbors(FaultScript script) {
        StartMove.Builder purge =
                StartMove.newBuilder().setDestinationJurisdiction("eu").setPurge(true);
        script.neighbors.forEach(neighbor -> script.startUnrecordedCall(
                neighbor.createRequest().setStartMove(purge).build()));
    }

    private static void assertBoundedUntilNeighborsArePurged(
            FaultScript script, SimulatedNode node, long maxDirtyBytes) {
        RecordStore store = node.findShard(0).store;
        script.waitUntil(() -> {
            assertThat(store.getDirtyBytes()).isLessThan(maxDirtyBytes);
            return script.neighbors.stream()
                    .map(neighbor -> store.getHeader(neighbor.digest()))
                    .allMatch(header -> header != null && header.getGeneration() > 0);
        });
    }

    /** A neighbor in the same group writes 100 entries, of which about 12 fit into the limit, while {@code node} holds the purge. */
    private static void assertFewRetainedEntries(FaultScript script, SimulatedNode node) {
        for (int count = 0; count < 100; count++) {
            writeNeighbor(script, script.neighbors.getFirst(), "v".repeat(300));
        }
        script.runForMillis(2_000);
        assertThat(isPurged(script, node)).isFalse();
        GroupStatus group = getHomeGroup(script, node);
        assertThat(group.getLastIndex())
                .isEqualTo(getHomeGroup(script, script.getNode(EU, 0)).getLastIndex());
        assertThat(group.getLastIndex() - group.getAppliedIndex()).isLessThan(20);
    }

    private static void writeNeighbor(FaultScript script, Customer neighbor, String value) {
        Request.Builder write = neighbor.createRequest();
        write.getTransactionBuilder()
                .addOperationsBuilder()
                .setType(OperationType.OPERATION_TYPE_PUT)
                .setKey(ByteString.copyFromUtf8("key"))
                .setValue(ByteString.copyFromUtf8(value));
        assertThat(script.await(script.startUnrecordedCall(write.build()))).matches(Response::hasTransaction);
    }

    private static GroupStatus getHomeGroup(FaultScript script, SimulatedNode node) {
        return listCustomerGroups(script, node).getFirst();
    }

    private static void writeDocuments(FaultScript script) {
        IntStream.range(0, DOCUMENT_COUNT).forEach(index -> script.write(EU, "document/" + index, DOCUMENT));
    }

    private static void applyPurge(FaultScript script, SimulatedNode node) {
        startPurge(script);
        script.waitUntil(() -> isPurged(script, node));
    }

    private static void markDamagedAtCommit(FaultScript script, List<SimulatedNode> nodes) {
        script.waitUntil(() -> script.sumCounters(EU, "customers_purged") > 0);
        for (SimulatedNode node : nodes) {
            assertThat(isPurged(script, node)).isFalse();
            SimulatedShard shard = node.findShard(0);
            shard.execute(() -> shard.store.markCustomerDamaged(script.customer.digest()));
        }
    }

    private static void limitBandwidthTo(FaultScript script, SimulatedNode node) {
        script.cluster.network.addBandwidthLimit(new SimulatedNetwork.BandwidthLimit(
                LINK_BYTES_PER_SECOND, (from, to) -> to == node.machine && isPeer(script, from)));
    }

    private static boolean isPeer(FaultScript script, Machine machine) {
        return script.cluster.listNodes(EU).stream().anyMatch(node -> node.machine == machine);
    }

    private static boolean isPurged(FaultScript script, SimulatedNode node) {
        CustomerHeader header = node.findShard(0).store.getHeader(script.customer.digest());
        return header != null && header.getGeneration() > 0;
    }

    private static List<GroupStatus> listCustomerGroups(FaultScript script, SimulatedNode node) {
        int partition = script.cluster.scenario.topology().getPartition(script.customer.digest());
        return script.listGroups(node).stream()
                .filter(group -> group.getPartition() == partition)
                .toList();
    }

    private static String readReplica(FaultScript script, SimulatedNode node, String key) {
        ByteString storedKey =
                script.createOperation(OperationType.OPERATION_TYPE_GET, key).getKey();
        StoredRecord record = node.findShard(0).store.getRecord(script.customer.digest(), storedKey);
        return record.getValue().toStringUtf8();
    }
}

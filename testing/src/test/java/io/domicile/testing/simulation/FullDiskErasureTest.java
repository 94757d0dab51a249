package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.catalog.MapEdits;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.wal.LogSettings;
import io.domicile.testing.KnownBugException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Erasures are admitted without any free space, but leave the log's reserve to votes and starts. */
class FullDiskErasureTest {
    static final int CUSTOMER_COUNT = 100;

    @Test
    void readsContinueAfterManyErasures() {
        FaultScript.runWithNeighbors(CUSTOMER_COUNT, ShardSettings.DEFAULT, script -> {
            eraseCustomersOnFullDisks(script);

            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void nodeRestartsAfterManyErasures() {
        FaultScript.runWithNeighbors(CUSTOMER_COUNT, ShardSettings.DEFAULT, script -> {
            eraseCustomersOnFullDisks(script);

            assertRestartSucceeds(script, script.getNode(EU, 0));
        });
    }

    /** The leader has space, and the logs of the followers fill at different times. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void fullFollowersRestartAfterManyErasures(int fullNodeCount) {
        FaultScript.runWithNeighbors(CUSTOMER_COUNT, ShardSettings.DEFAULT, script -> {
            List<SimulatedNode> fullNodes = script.cluster.listNodes(EU).subList(1, 1 + fullNodeCount);
            eraseCustomersOnFullDisks(script, fullNodes);

            fullNodes.forEach(node -> assertRestartSucceeds(script, node));
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void erasuresAreAcceptedUpToReserveAndAgainWithFreeSpace() {
        FaultScript.runWithNeighbors(CUSTOMER_COUNT, ShardSettings.DEFAULT, script -> {
            // No erasure may reach done, whose residency check supports fewer customers.
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            eraseCustomersOnFullDisks(script);
            assertThat(script.sumCounters(EU, "moves_started")).isBetween(10L, CUSTOMER_COUNT - 1L);

            script.cluster.listNodes(EU).forEach(node -> node.getDevice().disk.setCapacityBytes(Long.MAX_VALUE));
            script.runForMillis(1_000);

            assertThat(script.neighbors)
                    .allMatch(neighbor ->
                            script.await(startErasure(script, neighbor)).hasMove());
        });
    }

    @Test
    void nodeRestartsAfterManyErasuresAbroad() {
        FaultScript.runWithNeighbors(CUSTOMER_COUNT, ShardSettings.DEFAULT, script -> {
            script.waitForMove(script.startMove(EU, FaultScript.US), MoveState.MOVE_STATE_DONE);
            // No erasure may reach done, whose residency check supports fewer customers.
            script.getNode(EU, 2).holdDown(false);
            eraseCustomersOnFullDisks(script, script.cluster.listNodes(FaultScript.US));

            assertRestartSucceeds(script, script.getNode(FaultScript.US, 0));
        });
    }

    @Test
    void erasureFinishesWhileCheckpointLacksSpace() {
        // Whether the log has space beyond its reserve depends on its position in a segment, so the sizes span one.
        boolean wasAccepted = false;
        for (int extraBytes = 0; extraBytes < LogSettings.SIMULATION.segmentBytes(); extraBytes += 1_024) {
            wasAccepted |= tryEraseBesideUnsavedValue(2_000_000 + extraBytes);
        }
        assertThat(wasAccepted).isTrue();
    }

    /** The stores have had no checkpoint, and the idle logs have had time to fill. */
    @Test
    void erasureFinishesLongAfterDisksHaveFilled() {
        FaultScript.runWithNeighbors(1, ShardSettings.DEFAULT, script -> {
            script.write(EU, "large", "v".repeat(200_000));
            script.cluster.listNodes(EU).forEach(node -> node.getDevice().disk.setCapacityBytes(0));
            script.runForMillis(120_000);

            assertThat(script.await(startErasure(script, script.neighbors.getFirst())))
                    .matches(Response::hasMove);
            script.runForMillis(20_000);

            assertThat(script.sumCounters(EU, "moves_done")).isOne();
        });
    }

    @Test
    void erasureFinishesWhileFullFollowerIsBehind() {
        FaultScript.run(createShortLogSettings(), script -> {
            SimulatedNode follower = script.getNode(EU, 2);
            script.runForMillis(2_000);
            follower.holdDown(/* losesPower= */ false);
            IntStream.range(0, 100).forEach(index -> script.write(EU, "key/" + index, "v".repeat(1_000)));
            // The other nodes drop their backlogs for the follower, so it needs a merge.
            script.cluster.listNodes(EU).forEach(node -> node.getDevice().disk.setCapacityBytes(0));
            script.runForMillis(5_000);
            follower.release();
            script.runForMillis(5_000);
            assertThat(follower.findShard(0).getStatus().getGroupsList()).anyMatch(GroupStatus::getAwaitsMerge);

            Response response = script.await(startErasure(script, script.customer));

            script.waitForMove(MoveId.parse(response.getMove().getMoveId()).attempt(), MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    @ExpectedToFail(
            value = "The spill of an open import stalls the store's pipeline",
            withExceptions = KnownBugException.class)
    void erasureFinishesAfterCatchUpHasFilledFollowerDisk() {
        FaultScript.runWithNeighbors(1, createShortLogSettings(), script -> {
            SimulatedNode follower = script.getNode(EU, 2);
            script.runForMillis(2_000);
            follower.holdDown(/* losesPower= */ false);
            Customer neighbor = script.neighbors.getFirst();
            IntStream.range(0, 200).forEach(index -> PurgeSpaceTest.writeDocument(script, neighbor, index));
            // The other nodes drop their backlogs for the follower, so it copies the neighbor.
            script.cluster.listNodes(EU).forEach(node -> node.getDevice().disk.setCapacityBytes(0));
            script.runForMillis(5_000);
            script.cluster.listNodes(EU).forEach(node -> node.getDevice().disk.setCapacityBytes(Long.MAX_VALUE));
            SimulatedDisk disk = follower.getDevice().disk;
            disk.setCapacityBytes(disk.getUsedBytes() + 1_000_000);
            follower.release();
            script.runForMillis(20_000);
            assertThat(follower.findShard(0).store.hasCapacity()).isFalse();

            assertThat(script.await(startErasure(script, script.customer))).matches(Response::hasMove);
            script.runForMillis(60_000);
            long doneCountWhileFull = script.sumCounters(EU, "moves_done");
            disk.setCapacityBytes(Long.MAX_VALUE);
            script.waitUntil(() -> script.sumCounters(EU, "moves_done") == 1);

            KnownBugException.throwIf(doneCountWhileFull == 0, "the erasure has waited for free space");
        });
    }

    @Test
    void revocationIsAcceptedAfterManyErasures() {
        FaultScript.runWithNeighbors(CUSTOMER_COUNT, ShardSettings.DEFAULT, script -> {
            eraseCustomersOnFullDisks(script);
            MapEditor editor = new MapEditor(script.cluster, EU);

            editor.addEdit(
                    "revoke",
                    false,
                    (topology, _) -> MapEdits.revokeUser(topology, new Topology.User("eu-3", "alice")));
            script.runForMillis(10_000);

            assertThat(editor.hasRequiredEdit()).isFalse();
        });
    }

    private static ShardSettings createShortLogSettings() {
        ShardSettings defaults = ShardSettings.DEFAULT;
        return new ShardSettings(
                defaults.supportMillis(),
                /* checkpointBytes= */ 50_000,
                /* retainedLogBytes= */ 1_000,
                defaults.chunkBytes(),
                defaults.maxPendingRequests(),
                defaults.maxTransfers(),
                defaults.idempotencyRetentionMillis(),
                defaults.homeFollowMillis(),
                defaults.scrubIntervalMillis(),
                defaults.busyRequestRate(),
                defaults.maxBacklogBytes());
    }

    /** Returns false if the erasure is refused for lack of space. Otherwise it must finish. */
    private static boolean tryEraseBesideUnsavedValue(int valueBytes) {
        AtomicBoolean wasAccepted = new AtomicBoolean();
        FaultScript.runWithNeighbors(2, ShardSettings.DEFAULT, script -> {
            // This purge gives the stores a segment and a spare.
            script.await(startErasure(script, script.neighbors.getLast()));
            script.runForMillis(5_000);
            script.write(EU, "large", "v".repeat(valueBytes));
            script.runForMillis(1_000);
            for (SimulatedNode node : script.cluster.listNodes(EU)) {
                node.holdDown(false);
                node.getDevice().disk.setCapacityBytes(0);
                node.release();
            }
            script.runForMillis(5_000);
            Customer neighbor = script.neighbors.getFirst();
            Response response = script.await(startErasure(script, neighbor));
            if (response.getFailure().getOutOfSpace()) {
                return;
            }
            assertThat(response).matches(Response::hasMove);
            wasAccepted.set(true);

            script.runForMillis(20_000);

            MoveState state =
                    script.await(startErasure(script, neighbor)).getMove().getState();
            assertThat(state).isEqualTo(MoveState.MOVE_STATE_DONE);
        });
        return wasAccepted.get();
    }

    private static void assertRestartSucceeds(FaultScript script, SimulatedNode node) {
        node.holdDown(false);
        node.release();
        script.runForMillis(10_000);
        assertThat(script.listGroups(node)).anyMatch(GroupStatus::hasLeaderRegion);
    }

    static CompletableFuture<Response> startErasure(FaultScript script, Customer customer) {
        return script.startUnrecordedCall(customer.createRequest()
                .setStartMove(StartMove.getDefaultInstance())
                .build());
    }

    static void eraseCustomersOnFullDisks(FaultScript script) {
        eraseCustomersOnFullDisks(script, script.cluster.listNodes(EU));
    }

    private static void eraseCustomersOnFullDisks(FaultScript script, List<SimulatedNode> fullNodes) {
        // These unsaved changes need more space than the store has reserved.
        script.write(fullNodes.getFirst().machine.jurisdiction, "large", "v".repeat(200_000));
        fillDisksAndEraseCustomers(script, fullNodes);
    }

    static void fillDisksAndEraseCustomers(FaultScript script, List<SimulatedNode> fullNodes) {
        fullNodes.forEach(node -> node.getDevice().disk.setCapacityBytes(0));
        for (Customer neighbor : script.neighbors) {
            startErasure(script, neighbor);
            script.runForMillis(30);
        }
        script.runForMillis(5_000);
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.MoveState;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import io.domicile.testing.simulation.PlantedBug.Edit;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A replica that has left the map signs for single customers, before its partition is erased and released. */
class DepartedHolderTest {
    private static final int REGION = 2;

    /** Ways to sign too early. */
    enum Bug {
        BEFORE_OVERWRITE(new Edit(
                "core.replica.ReplicaLifecycle",
                "purger.requestPurgeOfRemoved(digest, () -> finishCustomerErasure(index, onErased));",
                "finishCustomerErasure(index, onErased);")),
        LOG_NOT_OVERWRITTEN(new Edit("core.replica.Purger", "noteGeneration(digest, ALL_GENERATIONS);", "")),
        STORE_NOT_OVERWRITTEN(new Edit("core.replica.ReplicaLifecycle", "customers.removeRange(digest, digest);", ""));

        final Edit edit;

        Bug(Edit edit) {
            this.edit = edit;
        }
    }

    /** Returns the name of the violated invariant. */
    static final class SlowStoreRunner implements LongFunction<String> {
        @Override
        public String apply(long unused) {
            try {
                moveDuringSlowErasureOfPartition();
                return "";
            } catch (InvariantViolation violation) {
                return violation.getInvariant().name();
            }
        }
    }

    @Test
    void moveIsDoneBeforeThePartitionIsErased() {
        moveDuringSlowErasureOfPartition();
    }

    @ParameterizedTest
    @EnumSource
    void findsPlantedBug(Bug bug, @TempDir Path workDirectory) throws IOException, ReflectiveOperationException {
        assertThat(MutatedProduct.createRunner(SlowStoreRunner.class, List.of(bug.edit), workDirectory)
                        .apply(0))
                .isEqualTo(Invariant.ERASURE.name());
    }

    /** The successor becomes a holder just after the leader has asked the others. */
    @Test
    void residenceWindowOfNewHolderOverlapsTheOthers() {
        FaultScript.run(script -> {
            script.call(EU, script.createRehome(1));
            Machine leader = script.getNode(EU, 1).machine;
            int partition = script.cluster.maps.getTopology().getPartition(script.customer.digest());
            DrainTest.startDrain(script, REGION);
            script.waitUntil(() -> script.cluster.listNodes(EU).size() > Topology.REGION_COUNT);
            SimulatedNode successor = script.cluster.listNodes(EU).getLast();
            script.waitUntil(() -> script.cluster
                    .maps
                    .getTopology()
                    .listPartitions(successor.nodeId)
                    .contains(partition));
            script.cutLinks((from, to) -> from == successor.machine && to == leader);
            script.runForMillis(3_000);

            int attempt = script.startMove(EU, US);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
            script.runForMillis(300);
            assertThat(script.getMove(EU, attempt).getWaitingForList()).doesNotContain(successor.machine.name);
            script.healLinks();
            long healMillis = script.getNowMillis();
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);

            assertThat(script.getNowMillis() - healMillis).isBetween(Limits.RESIDENCE_EXPIRY_MILLIS + 0L, 3_800L);
        });
    }

    @Test
    void unconfirmedReplicaSignsForMoveWithTombstone() {
        FaultScript.run(script -> {
            SimulatedNode node = departWithoutConfirmation(script);

            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            assertThat(hasCustomerPartition(script, node)).isTrue();
        });
    }

    /** A purge leaves no tombstone, and the replica may be the last copy of the customer's records. */
    @Test
    void unconfirmedReplicaSignsForPurgeOnlyOnceItIsDropped() {
        FaultScript.run(script -> {
            SimulatedNode node = departWithoutConfirmation(script);
            int attempt = PurgeAndHoldTest.startPurge(script);

            script.runForMillis(15_000);
            assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly(node.machine.name);
            assertThat(script.getCounter(node, "departed_customers_erased")).isZero();

            script.healLinks();
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    /** The store has the customer's first value, and only the log has the second. The neighbors make the partition's erasure long. */
    private static void moveDuringSlowErasureOfPartition() {
        FaultScript.runWithNeighbors(100 * FaultScript.PARTITION_COUNT, ShardSettings.DEFAULT, script -> {
            SimulatedNode node = script.getNode(EU, REGION);
            script.waitUntil(() -> script.getCounter(node, "checkpoints") > 0);
            script.runForMillis(1_000);
            script.write(EU, "key", "new");
            node.getDevice().disk.delayQueues("store", Duration.ofMillis(300));
            DrainTest.startDrain(script, REGION);
            script.waitUntil(() -> !hasCustomerPartition(script, node));

            int attempt = script.startMove(EU, US);
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);

            assertThat(script.getCounter(node, "departed_customers_erased")).isEqualTo(1);
            assertThat(node.findShard(0).getStatus().getErasingReplicaCount()).isPositive();
        });
    }

    /** Returns a node whose replicas have left the map, and cannot reach their successors. */
    private static SimulatedNode departWithoutConfirmation(FaultScript script) {
        SimulatedNode node = script.getNode(EU, REGION);
        node.holdDown(/* losesPower= */ false);
        DrainTest.startDrain(script, REGION);
        script.waitUntil(() ->
                script.cluster.maps.getTopology().listPartitions(node.nodeId).isEmpty());
        script.cutLinks((from, to) -> from == node.machine && to.jurisdiction == EU && to.region == REGION);
        node.release();
        script.runForMillis(5_000);
        return node;
    }

    private static boolean hasCustomerPartition(FaultScript script, SimulatedNode node) {
        int partition = script.cluster.maps.getTopology().getPartition(script.customer.digest());
        return script.listGroups(node).stream().anyMatch(group -> group.getPartition() == partition);
    }
}

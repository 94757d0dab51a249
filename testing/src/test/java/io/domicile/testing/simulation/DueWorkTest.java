package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.WorkChanges.getPartition;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.state.DueWork;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Intent;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Work;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every replica keeps and indexes the work in a customer's header. */
class DueWorkTest {
    private static final Work WORK = createWork(500);

    /** An intent would block writes, and a decision would block a move. */
    private static final Work FENCE =
            WORK.toBuilder().clearIntent().clearOpenDecisionCount().build();

    @Test
    void listsDueCustomersInTheOrderOfTheirTimes() {
        FaultScript.runWithNeighbors(1, ShardSettings.DEFAULT, script -> {
            Digest customer = script.customer.digest();
            Digest neighbor = script.neighbors.getFirst().digest();
            DueWork index = getPartition(script, script.getNode(EU, 2)).getDueWork();
            commitWork(script, customer, createWork(300));
            commitWork(script, neighbor, createWork(200));

            assertThat(index.pollDueCustomers(0, 199, 10)).isEmpty();
            assertThat(index.pollDueCustomers(0, 300, 10)).containsExactly(neighbor, customer);
            assertThat(index.pollDueCustomers(0, 300, 1)).containsExactly(neighbor);
            assertThat(index.pollDueCustomers(0, 300, 10)).containsExactly(customer);
            assertThat(index.getOldestPrepareTime(0)).isEqualTo(100);

            commitWork(script, neighbor, createWork(400));
            assertThat(index.pollDueCustomers(0, 400, 10)).containsExactly(customer, neighbor);
            assertThat(index.getOldestPrepareTime(0)).isEqualTo(150);

            commitWork(script, customer, Work.newBuilder().setFenceBallot(1).build());
            commitWork(script, neighbor, null);
            assertThat(index.pollDueCustomers(0, Long.MAX_VALUE, 10)).isEmpty();
            assertThat(index.getOldestPrepareTime(0)).isEqualTo(Long.MAX_VALUE);
        });
    }

    @Test
    void keepsWorkThroughWritesARehomeAndATakeover() {
        FaultScript.run(script -> {
            commitWork(script, script.customer.digest(), FENCE);
            script.write(EU, "key", "new");
            assertIndexedWork(script, FENCE, 0);

            script.call(EU, script.createRehome(1));
            assertIndexedWork(script, FENCE, 1);

            script.getNode(EU, 1).holdDown(true);
            script.write(EU, "key", "newer");
            assertIndexedWork(script, FENCE, 1);
        });
    }

    @Test
    void keepsIntentAndOpenDecisionsThroughATakeover() {
        FaultScript.run(script -> {
            commitWork(script, script.customer.digest(), WORK);

            script.getNode(EU, 0).holdDown(true);
            script.waitUntil(() -> script.cluster.listNodes(EU).stream()
                    .filter(SimulatedNode::isRunning)
                    .anyMatch(node ->
                            DiscardedEntryRecoveryTest.getGroup(script, node, 0).getLeading()));

            assertIndexedWork(script, WORK, 0);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsWorkThroughARestartAndARebuild(boolean hasCheckpoints) {
        FaultScript.run(hasCheckpoints ? FaultScript.createCheckpointingSettings() : ShardSettings.DEFAULT, script -> {
            commitWork(script, script.customer.digest(), WORK);
            script.runForMillis(3_000);
            script.cluster.listNodes(EU).forEach(node -> node.crash(true));
            script.waitUntilSettled();
            assertIndexedWork(script, WORK, 0);

            SimulatedNode node = script.getNode(EU, 0);
            node.holdDown(true);
            node.replaceDevice(true);
            node.release();
            script.waitUntilSettled();
            assertThat(script.getCounter(node, hasCheckpoints ? "customers_copied" : "entries_applied"))
                    .isPositive();
            assertIndexedWork(script, WORK, 0);
        });
    }

    @Test
    void keepsWorkInTheTombstoneAndSendsNoneAbroad() {
        FaultScript.run(script -> {
            commitWork(script, script.customer.digest(), FENCE);
            PlacementTracker tracker = script.cluster.monitor.getTracker(script.customer);

            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            assertIndexedWork(script, FENCE, 0);
            assertThat(tracker.getLatestHeader(US).hasWork()).isFalse();

            script.waitForMove(script.startMove(US, EU), MoveState.MOVE_STATE_DONE);
            assertIndexedWork(
                    script, FENCE, tracker.getLatestHeader(EU).getPlacement().getHome());
        });
    }

    private static Work createWork(long dueTime) {
        return Work.newBuilder()
                .setDueTime(dueTime)
                .setFenceBallot(7)
                .setOpenDecisionCount(2)
                .setIntent(Intent.newBuilder().setPrepareTime(dueTime / 2))
                .build();
    }

    private static void commitWork(FaultScript script, Digest digest, Work work) {
        WorkChanges.proposeWork(script, digest, _ -> work);
        script.runForMillis(300);
    }

    private static void assertIndexedWork(FaultScript script, Work work, int expectedHome) {
        script.runForMillis(300);
        Digest digest = script.customer.digest();
        for (SimulatedNode node : script.cluster.listNodes(EU).stream()
                .filter(SimulatedNode::isRunning)
                .toList()) {
            assertThat(node.findShard(0).store.getHeader(digest).getWork()).isEqualTo(work);
            DueWork index = getPartition(script, node).getDueWork();
            for (int home = 0; home < Topology.REGION_COUNT; home++) {
                assertThat(index.pollDueCustomers(home, Long.MAX_VALUE, 10))
                        .isEqualTo(home == expectedHome ? List.of(digest) : List.of());
                assertThat(index.getOldestPrepareTime(home))
                        .isEqualTo(
                                home == expectedHome && work.hasIntent()
                                        ? work.getIntent().getPrepareTime()
                                        : Long.MAX_VALUE);
            }
        }
    }
}

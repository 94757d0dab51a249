package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.MoveReference;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.LogPriority;
import org.junit.jupiter.api.Test;

/** On full disks, the steps of many unfinished moves leave the log's reserve to revocations, votes and starts. */
class FullDiskMoveTest {
    private static final int CUSTOMER_COUNT = 100;

    /** The residency check of a finished move supports no more neighbors. */
    private static final int MAX_FINISHED_MOVE_COUNT = 25;

    @Test
    void abortsLeaveLogReserveOfDestination() {
        FaultScript.runWithNeighbors(CUSTOMER_COUNT, ShardSettings.DEFAULT, script -> {
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            FullDiskCleanupTest.fillDisks(script, US);

            script.neighbors.forEach(neighbor -> startAndAbortMove(script, neighbor));
            script.runForMillis(10_000);

            assertLogReserveIsUnused(script, US);
        });
    }

    @Test
    void cutoversLeaveLogReserveOfSource() {
        FaultScript.runWithNeighbors(CUSTOMER_COUNT, ShardSettings.DEFAULT, script -> {
            // No move may reach done, whose residency check supports fewer customers.
            script.getNode(EU, 2).holdDown(/* losesPower= */ false);
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            script.neighbors.forEach(neighbor -> startMove(script, neighbor));
            script.runForMillis(2_000);
            FullDiskCleanupTest.fillDisks(script, EU);

            script.healLinks();
            script.runForMillis(20_000);

            assertLogReserveIsUnused(script, EU);
            script.cluster.listNodes(EU).forEach(node -> node.getDevice().disk.setCapacityBytes(Long.MAX_VALUE));
            script.waitUntil(() -> script.sumCounters(EU, "moves_committed") >= CUSTOMER_COUNT);
        });
    }

    @Test
    void settlementWaitsAtLogReserveOfDestination() {
        FaultScript.runWithNeighbors(CUSTOMER_COUNT, ShardSettings.DEFAULT, script -> {
            script.waitForMove(script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);
            script.getNode(BR, 2).holdDown(/* losesPower= */ false);
            script.getNode(EU, 2).holdDown(/* losesPower= */ false);
            int attempt = script.startMove(BR, US);
            script.neighbors.subList(0, MAX_FINISHED_MOVE_COUNT).forEach(neighbor -> startMove(script, neighbor));
            script.runForMillis(5_000);
            FullDiskCleanupTest.fillDisks(script, US);
            // These aborts use up the space of erasures, and the settlements of the other neighbors reach the reserve.
            script.neighbors.stream()
                    .skip(MAX_FINISHED_MOVE_COUNT)
                    .forEach(neighbor -> startAndAbortMove(script, neighbor));
            script.getNode(EU, 2).release();
            script.waitUntil(() -> !script.getNode(US, 0).findShard(0).log.hasSpaceFor(LogPriority.ADMITTED_CHANGE));

            script.getNode(BR, 2).release();
            script.runForMillis(10_000);

            assertThat(script.getMove(BR, attempt).getWaitingForList()).containsExactly("us");
            assertThat(script.read(US, "key")).isEqualTo("old");
            // No abort may finish, since its residency check supports fewer customers too.
            script.cutLinks((from, to) -> from.jurisdiction == EU && to.jurisdiction != EU);
            script.cluster.listNodes(US).forEach(node -> node.getDevice().disk.setCapacityBytes(Long.MAX_VALUE));
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    private static void startAndAbortMove(FaultScript script, Customer customer) {
        MoveReference.Builder move = MoveReference.newBuilder().setAttempt(startMove(script, customer));
        sendCommand(script, customer.createRequest().setAbortMove(move));
    }

    /** Returns the attempt of the move to {@code us}. */
    private static int startMove(FaultScript script, Customer customer) {
        Response response = sendCommand(script, TransferScript.createMove(customer, "us"));
        return MoveId.parse(response.getMove().getMoveId()).attempt();
    }

    private static Response sendCommand(FaultScript script, Request.Builder command) {
        Response response = script.await(script.startUnrecordedCall(command.build()));
        assertThat(response).matches(Response::hasMove);
        return response;
    }

    private static void assertLogReserveIsUnused(FaultScript script, int jurisdiction) {
        assertThat(script.cluster.listNodes(jurisdiction))
                .filteredOn(SimulatedNode::isRunning)
                .extracting(node -> node.findShard(0).log.getMinPriority())
                .allMatch(priority -> priority.compareTo(LogPriority.CATALOG_EDIT) <= 0);
    }
}

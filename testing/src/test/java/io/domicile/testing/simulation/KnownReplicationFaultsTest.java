package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One script for each fault of leases, elections and retries that other databases have shipped. */
class KnownReplicationFaultsTest {
    @Test
    void slowDiskDuringHandoverLeavesOneLeaseholder() {
        FaultScript.run(script -> {
            SimulatedNode home = script.getNode(EU, 0);
            List<SimulatedNode> others = List.of(script.getNode(EU, 1), script.getNode(EU, 2));
            script.runForMillis(1_000);
            others.forEach(node -> node.getDevice().disk.setStalled(true));
            home.findShard(0).beginShutdown();
            script.waitUntil(() -> script.listGroups(home).stream()
                    .noneMatch(group -> group.getLeading() && group.getPartition() < FaultScript.PARTITION_COUNT));

            // The successor's vote is not durable, so nobody may answer, least of all the old leader.
            for (SimulatedNode node : script.cluster.listNodes(EU)) {
                assertThat(script.await(script.askNode(node, script.createGet("key")))
                                .hasTransaction())
                        .isFalse();
            }
            others.forEach(node -> node.getDevice().disk.setStalled(false));
            script.write(EU, "key", "new");

            assertThat(script.await(script.askNode(home, script.createGet("key")))
                            .hasRedirect())
                    .isTrue();
        });
    }

    @Test
    void pausedLeaderServesNoStaleRead() {
        FaultScript.run(script -> {
            SimulatedNode home = script.getNode(EU, 0);
            home.machine.pause();
            CompletableFuture<Response> staleRead = script.askNode(home, script.createGet("key"));
            script.write(EU, "key", "new");
            home.machine.resume();

            assertThat(script.await(staleRead).hasTransaction()).isFalse();
            assertThat(script.read(EU, "key")).isEqualTo("new");
        });
    }

    @Test
    void emptyNodeGivesNoQuorumToStaleReplica() {
        FaultScript.run(script -> {
            SimulatedNode stale = script.getNode(EU, 2);
            SimulatedNode emptied = script.getNode(EU, 0);
            SimulatedNode current = script.getNode(EU, 1);
            stale.holdDown(true);
            script.write(EU, "key", "new");
            emptied.holdDown(true);
            current.holdDown(true);
            emptied.replaceDevice(true);
            emptied.release();
            stale.release();
            script.runForMillis(10_000);

            assertThat(script.countLedGroups(emptied) + script.countLedGroups(stale))
                    .isZero();

            current.release();
            script.waitUntilSettled();
            assertThat(script.read(EU, "key")).isEqualTo("new");
        });
    }

    @Test
    void writeWhoseAnswerIsLostIsAppliedOnceAndSucceeds() {
        FaultScript.run(script -> {
            Machine home = script.getNode(EU, 0).machine;
            Request payment =
                    script.createTransaction(script.createOperation(OperationType.OPERATION_TYPE_ADD, "balance")
                            .setAmount(5));
            script.cutLinks((from, to) -> from == home && to.hostsClient);

            assertThat(script.call(EU, payment).hasTransaction()).isTrue();

            script.healLinks();
            assertThat(script.getCounter(script.getNode(EU, 0), "results_replayed"))
                    .isPositive();
            assertThat(script.read(EU, "balance")).isEqualTo("5");
        });
    }

    @Test
    void idleGroupsAreTakenOverTogetherAndDisturbNoOtherGroup() {
        FaultScript.run(script -> {
            SimulatedNode lost = script.getNode(EU, 0);
            SimulatedNode second = script.getNode(EU, 1);
            SimulatedNode third = script.getNode(EU, 2);
            List<GroupStatus> before = script.listGroups(second);
            lost.machine.pause();
            script.runForMillis(1_000);

            assertThat(script.countLedGroups(second) + script.countLedGroups(third))
                    .isEqualTo(before.size());
            List<GroupStatus> after = script.listGroups(second);
            for (int index = 0; index < before.size(); index++) {
                int expectedElections = before.get(index).getHome() == 0 ? 1 : 0;
                assertThat(after.get(index).getTerm())
                        .isEqualTo(before.get(index).getTerm() + expectedElections);
            }
        });
    }

    @Test
    void hungDiskCostsItsLeadershipsWithinSeconds() {
        FaultScript.run(script -> {
            SimulatedNode home = script.getNode(EU, 0);
            home.getDevice().disk.setStalled(true);

            script.write(EU, "key", "new");
            script.runForMillis(3_000);

            assertThat(script.countLedGroups(home)).isZero();
            script.write(EU, "key", "newer");
        });
    }

    @Test
    void leaderThatCannotHearGivesUpItsLease() {
        FaultScript.run(script -> {
            SimulatedNode home = script.getNode(EU, 0);
            script.cutLinks((from, to) -> to == home.machine);
            long startMillis = script.getNowMillis();

            script.write(EU, "key", "new");

            assertThat(script.getNowMillis() - startMillis).isLessThan(1_500);
            assertThat(script.countLedGroups(home)).isZero();
        });
    }

    @Test
    void replicaThatIsStillCatchingUpGetsNoLeadership() {
        FaultScript.run(script -> {
            SimulatedNode home = script.getNode(EU, 0);
            home.holdDown(true);
            home.replaceDevice(true);
            home.release();
            script.waitUntil(() -> home.isRunning() && script.getCounter(home, "merges_started") > 0);
            home.getDevice().disk.setStalled(true);
            script.runForMillis(1_500);

            int partition = script.cluster.scenario.topology().getPartition(script.customer.digest());
            assertThat(script.listGroups(home)).anyMatch(GroupStatus::getRecovering);
            assertThat(script.listGroups(home))
                    .noneMatch(
                            group -> group.getRecovering() && group.hasLeaderRegion() && group.getLeaderRegion() == 0);
            script.write(EU, "key", "new");

            home.getDevice().disk.setStalled(false);
            script.waitUntilSettled();
            assertThat(script.listGroups(home))
                    .anyMatch(group -> group.getPartition() == partition && group.getLeaderRegion() == 0);
            assertThat(script.read(EU, "key")).isEqualTo("new");
        });
    }

    @Test
    void requestWithoutQuorumEndsInTime() {
        FaultScript.run(script -> {
            script.getNode(EU, 1).machine.pause();
            script.getNode(EU, 2).machine.pause();
            long startMillis = script.getNowMillis();

            assertThat(script.call(EU, script.createPut("key", "new")).hasFailure())
                    .isTrue();
            assertThat(script.getNowMillis() - startMillis).isLessThan(5_000);

            startMillis = script.getNowMillis();
            assertThat(script.call(EU, script.createPut("key", "newer"))
                            .getFailure()
                            .getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_UNAVAILABLE);
            assertThat(script.getNowMillis() - startMillis).isLessThan(1_000);
        });
    }

    @Test
    void lossOfTheIssuerStallsNoOtherJurisdiction() {
        FaultScript.run(script -> {
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            script.cluster.listNodes(EU).forEach(node -> node.holdDown(true));
            script.getNode(US, 0).holdDown(true);

            script.write(US, "key", "new");
            script.getNode(US, 0).release();
            script.waitForMove(script.startMove(US, BR), MoveState.MOVE_STATE_DONE);

            assertThat(script.read(BR, "key")).isEqualTo("new");
        });
    }
}

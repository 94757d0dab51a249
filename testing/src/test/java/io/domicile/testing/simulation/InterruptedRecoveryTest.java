package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.RegionRecoveryTest.restoreSnapshots;
import static io.domicile.testing.simulation.RegionRecoveryTest.takeSnapshots;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.MoveState;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code region recover} is repeated while only some partitions are reconciled. */
class InterruptedRecoveryTest {
    @Test
    void repeatedRunListsLossOfFinishedPartition() {
        Topology topology = ScaleSimulation.createTopology(2, FaultScript.PARTITION_COUNT);
        FaultScript.runWithoutCustomer(topology, ShardSettings.DEFAULT, script -> {
            assertThat(script.call(EU, script.createCustomer(0)).hasPlacement()).isTrue();
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script, US);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            int partition = topology.getPartition(script.customer.digest());
            List<SimulatedNode> stoppedNodes = script.cluster.listNodes(EU).stream()
                    .filter(node ->
                            script.listGroups(node).stream().noneMatch(group -> group.getPartition() == partition))
                    .toList();
            stoppedNodes.forEach(node -> node.holdDown(true));
            Runnable endLoss = restoreSnapshots(script, US, snapshots, true);
            RecoveryOperator operator = script.cluster.getRecoveryOperator(US);
            operator.start();
            script.waitUntil(() -> !operator.listLostCustomers().isEmpty());
            script.runForMillis(3_000);
            assertThat(script.cluster.listNodes(US).stream().flatMap(node -> script.listGroups(node).stream()))
                    .filteredOn(GroupStatus::getReconciling)
                    .isNotEmpty()
                    .noneMatch(group -> group.getPartition() == partition);

            operator.interruptRun();
            script.waitUntil(() -> operator.listReports().stream()
                    .allMatch(report -> report.status().getRecovery().getIncarnation() == 2));
            stoppedNodes.forEach(SimulatedNode::release);
            script.recoverJurisdiction(US, endLoss);

            assertThat(operator.listLostCustomers()).containsOnly(new MoveId(script.customer.digest(), 1).toString());
        });
    }

    @Test
    void laterRecoveryFromCopiesWithPlansOmitsEarlierLoss() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> olderSnapshots = takeSnapshots(script, US);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            Runnable endLoss = restoreSnapshots(script, US, olderSnapshots, true);
            RecoveryOperator operator = script.cluster.getRecoveryOperator(US);
            operator.start();
            script.waitUntil(() -> operator.listReports().stream()
                            .allMatch(report -> report.status().getRecovery().getPlansCount() > 0)
                    && operator.listReports().size() >= Topology.REGION_COUNT);
            List<SimulatedDisk.Snapshot> newerSnapshots = takeSnapshots(script, US);
            script.recoverJurisdiction(US, endLoss);
            assertThat(operator.listLostCustomers()).hasSize(1);
            // Every recovery lists a customer who is still lost.
            ForgottenMoveRecoveryTest.checkErasureFinishes(script, US);

            List<SimulatedNode> restoredNodes = List.of(script.getNode(US, 1), script.getNode(US, 2));
            for (SimulatedNode node : restoredNodes) {
                node.holdDown(true);
                node.getDevice().disk.restoreSnapshot(newerSnapshots.get(node.machine.region));
                node.markUntrusted();
            }
            Runnable endLaterLoss = script.cluster.monitor.acceptDataLoss(US);
            restoredNodes.forEach(SimulatedNode::release);
            script.recoverJurisdiction(US, endLaterLoss);

            assertThat(operator.listReports())
                    .allMatch(report -> report.status().getRecovery().getIncarnation() == 2);
            assertThat(operator.listLostCustomers()).isEmpty();
        });
    }
}

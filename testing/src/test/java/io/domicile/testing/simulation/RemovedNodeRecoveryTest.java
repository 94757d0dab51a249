package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.wire.MoveState;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recovery that loses no write, after the removal of a node. */
class RemovedNodeRecoveryTest {
    private static final int OBSERVATION_MILLIS = 15_000;

    @Test
    void moveWaitsForRetirementOfRemovedNodeThatOutdatedReplicaLists() {
        FaultScript.run(script -> {
            MapEditor editor = new MapEditor(script.cluster, EU);
            SimulatedNode removed = script.getNode(EU, 0);
            SimulatedNode outdated = script.getNode(EU, 1);
            script.runForMillis(OBSERVATION_MILLIS);
            SimulatedDisk.Snapshot outdatedFiles = outdated.getDevice().disk.takeSnapshot();
            replaceNode(script, editor, removed);
            replaceNode(script, editor, outdated);
            editor.addEdit(
                    "remove",
                    false,
                    (topology, view) -> MapEdits.removeNode(topology, removed.machine.name, view, false));
            script.waitUntil(() -> !script.cluster.nodes.contains(removed));
            script.runForMillis(OBSERVATION_MILLIS);
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            nodes.forEach(node -> node.holdDown(true));
            outdated.getDevice().disk.restoreSnapshot(outdatedFiles);
            nodes.forEach(SimulatedNode::markUntrusted);
            nodes.forEach(SimulatedNode::release);
            RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
            operator.start();
            script.waitUntil(() -> outdated.isRunning()
                    && outdated.findShard(0).getStatus().getRecovery().getStarted());
            operator.stop();
            script.waitUntilSettled();

            int attempt = script.startMove(EU, US);
            script.runForMillis(OBSERVATION_MILLIS);

            assertThat(script.getMove(EU, attempt).getWaitingForList())
                    .anyMatch(obstacle -> obstacle.contains(removed.machine.name));
            nodes.forEach(operator::retireDestroyedDisks);
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    private static void replaceNode(FaultScript script, MapEditor editor, SimulatedNode node) {
        int region = node.machine.region;
        String name = script.cluster.listSpares(EU).stream()
                .filter(spare -> spare.region == region)
                .findFirst()
                .orElseThrow()
                .name;
        NodeAddress address = new NodeAddress(name, name, 1, 2, 3);
        editor.addEdit("add", false, (topology, _) -> MapEdits.addNode(topology, "eu-" + (region + 1), address));
        editor.addEdit("drain", false, (topology, _) -> MapEdits.drainNode(topology, node.machine.name));
        script.waitUntil(() -> editor.findPendingEdit() == null);
        script.waitUntil(() -> script.cluster.maps.findUnfinishedChange(script.cluster.nodes) == null);
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.MoveState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replacement disk that is formatted for a new cluster is still only a replacement. */
class BootstrapTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveWaitsForTheLostDisk(boolean startsBeforePeers) {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            SimulatedNode node = nodes.getFirst();
            long lostDiskId = node.getDevice().diskId;
            List<SimulatedNode> stoppedPeers = startsBeforePeers ? nodes.subList(1, 3) : List.of();
            stoppedPeers.forEach(peer -> peer.holdDown(true));
            restartOnNewDisk(node);
            script.runForMillis(5_000);
            stoppedPeers.forEach(SimulatedNode::release);
            script.waitUntilSettled();

            int attempt = script.startMove(EU, US);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
            script.runForMillis(10_000);

            assertThat(script.getMove(EU, attempt).getWaitingForList())
                    .singleElement()
                    .asString()
                    .contains("eu-1-0", Long.toHexString(lostDiskId));
            assertThat(node.findShard(0).getStatus().getHoldersList())
                    .filteredOn(holder -> holder.getNodeId() == node.nodeId)
                    .extracting(Holder::getDiskId)
                    .containsExactly(lostDiskId, node.getDevice().diskId);
        });
    }

    @Test
    void twoNewDisksFormNoQuorumWithOrWithoutTheSurvivor() {
        FaultScript.run(script -> {
            List<SimulatedNode> replaced = script.cluster.listNodes(EU).subList(0, 2);
            SimulatedNode survivor = script.getNode(EU, 2);
            survivor.holdDown(true);

            replaced.forEach(BootstrapTest::restartOnNewDisk);

            script.runForMillis(10_000);
            assertRecovering(script, replaced);
            survivor.release();
            script.runForMillis(10_000);
            assertRecovering(script, replaced);
        });
    }

    @Test
    void oneNewDiskBesideTwoEmptyOnesCreatesNoPartition() {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            for (SimulatedNode node : nodes.subList(1, 3)) {
                node.holdDown(true);
                node.replaceDevice(false);
                node.release();
            }

            restartOnNewDisk(nodes.getFirst());

            script.runForMillis(10_000);
            assertRecovering(script, nodes);
        });
    }

    private static void restartOnNewDisk(SimulatedNode node) {
        node.holdDown(true);
        node.bootstrapDevice(false);
        node.release();
    }

    private static void assertRecovering(FaultScript script, List<SimulatedNode> nodes) {
        nodes.forEach(node -> assertThat(script.listGroups(node)).allMatch(GroupStatus::getRecovering));
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.Holder;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecoveryWitnessTest {
    /** The disk was installed after the copies, so only the witnesses know its id. */
    @Test
    void recoveryListsLostDiskIfWitnessesAnswerLate() {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            SimulatedNode replaced = nodes.getFirst();
            Device firstDevice = replaced.getDevice();
            script.runForMillis(3_000);
            var snapshots = nodes.stream()
                    .map(node -> node.getDevice().disk.takeSnapshot())
                    .toList();
            replaced.holdDown(true);
            replaced.replaceDevice(false);
            replaced.release();
            script.runForMillis(10_000);
            long lostDiskId = replaced.getDevice().diskId;
            nodes.forEach(node -> node.holdDown(true));
            replaced.reinstallDevice(firstDevice);
            for (SimulatedNode node : nodes) {
                node.getDevice().disk.restoreSnapshot(snapshots.get(nodes.indexOf(node)));
                node.markUntrusted();
            }
            script.cluster.monitor.acceptDataLoss(EU);
            List<Machine> witnesses = Stream.of(FaultScript.US, FaultScript.BR)
                    .flatMap(jurisdiction -> script.cluster.listNodes(jurisdiction).stream())
                    .map(node -> node.machine)
                    .toList();
            script.cutLinks((from, to) -> from == replaced.machine && witnesses.contains(to));
            nodes.forEach(SimulatedNode::release);

            script.cluster.getRecoveryOperator(EU).start();
            script.runForMillis(3_000);
            script.healLinks();
            script.waitUntil(
                    () -> replaced.findShard(0).getStatus().getRecovery().getPlansCount() > 0);

            assertThat(replaced.findShard(0)
                            .getStatus()
                            .getRecovery()
                            .getPlans(0)
                            .getLostDisksList())
                    .map(Holder::getDiskId)
                    .contains(lostDiskId);
        });
    }
}

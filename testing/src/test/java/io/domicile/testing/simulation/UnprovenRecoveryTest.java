package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.recovery.Attestation;
import io.domicile.core.recovery.AttestationCheck.RefusedException;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two jurisdictions are restored together. A recovery serves no customer who has gone, unless its operator accepts that. */
class UnprovenRecoveryTest {
    @Test
    void servesNoDepartedCustomerWithWaiverOfErasures() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> sourceSnapshots = RegionRecoveryTest.takeSnapshots(script, EU);
            List<SimulatedDisk.Snapshot> destinationSnapshots = RegionRecoveryTest.takeSnapshots(script, US);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            List<Runnable> lossEnds = List.of(
                    RegionRecoveryTest.restoreSnapshots(script, EU, sourceSnapshots, true),
                    RegionRecoveryTest.restoreSnapshots(script, US, destinationSnapshots, true));
            script.runForMillis(5_000);

            if (tryRecover(script, new Attestation(OptionalInt.of(0), false, true), "--accept-lost-moves", lossEnds)) {
                Response read = script.call(EU, script.createGet("key"));
                assertThat(read).as("a read in the source").matches(Response::hasFailure);
            }
        });
    }

    /** Each region has two nodes, and only the second one returns to an earlier state of its disk. */
    @Test
    void servesNoErasedCustomerWithoutAttestation() {
        Topology topology = ScaleSimulation.createTopology(2, FaultScript.PARTITION_COUNT);
        FaultScript.runWithOnlyNeighbors(topology, 2, ShardSettings.DEFAULT, script -> {
            script.runForMillis(300);
            Map<SimulatedNode, SimulatedDisk.Snapshot> snapshots = new LinkedHashMap<>();
            script.cluster.nodes.stream()
                    .filter(node -> node.machine.jurisdiction != BR && node.machine.name.endsWith("-1"))
                    .forEach(node -> snapshots.put(node, node.getDevice().disk.takeSnapshot()));
            // Only us witnesses the erasures. The two customers are on different nodes.
            script.cluster.listNodes(BR).forEach(node -> node.holdDown(false));
            for (Customer customer : script.neighbors) {
                Request erasure = TransferScript.createMove(customer, "").build();
                int attempt = MoveId.parse(script.await(script.startUnrecordedCall(erasure))
                                .getMove()
                                .getMoveId())
                        .attempt();
                script.waitUntil(
                        () -> script.cluster.monitor.getTracker(customer).findMove(attempt).state
                                == MoveState.MOVE_STATE_DONE);
            }
            snapshots.forEach((node, snapshot) -> {
                node.holdDown(true);
                node.getDevice().disk.restoreSnapshot(snapshot);
                node.markUntrusted();
            });
            List<Runnable> lossEnds = Stream.of(EU, US)
                    .map(script.cluster.monitor::acceptDataLoss)
                    .toList();
            snapshots.keySet().forEach(SimulatedNode::release);
            script.cluster.listNodes(BR).forEach(SimulatedNode::release);
            script.runForMillis(5_000);

            if (tryRecover(script, Attestation.NONE, "--accept-lost-erasures", lossEnds)) {
                List<Response> reads = script.neighbors.stream()
                        .map(customer -> script.await(script.startUnrecordedCall(
                                TransferScript.createRead(customer).build())))
                        .toList();
                assertThat(reads).as("reads of the erased customers").allMatch(Response::hasFailure);
            }
        });
    }

    /** The second nodes of all jurisdictions are restored, so their disks can predate a recovery. */
    @Test
    void needsHighestRecoveryIfNoJurisdictionServesAllPartitions() {
        Topology topology = ScaleSimulation.createTopology(2, FaultScript.PARTITION_COUNT);
        FaultScript.runWithOnlyNeighbors(topology, 2, ShardSettings.DEFAULT, script -> {
            List<SimulatedNode> nodes = script.cluster.nodes.stream()
                    .filter(node -> node.machine.name.endsWith("-1"))
                    .toList();
            nodes.forEach(node -> {
                node.holdDown(true);
                node.markUntrusted();
            });
            Stream.of(EU, US, BR).forEach(script.cluster.monitor::acceptDataLoss);
            nodes.forEach(SimulatedNode::release);
            script.runForMillis(5_000);

            assertThatThrownBy(() -> RecoveryAttestationTest.startRecovery(
                            script, EU, new Attestation(OptionalInt.empty(), true, false)))
                    .isInstanceOf(RefusedException.class)
                    .hasMessageContaining("--highest-recovery");
        });
    }

    /** Recovers {@code eu} and {@code us}. Returns false if {@code eu} refuses with a message that has {@code expectedCause}. */
    private static boolean tryRecover(
            FaultScript script, Attestation attestation, String expectedCause, List<Runnable> lossEnds) {
        try {
            RecoveryAttestationTest.startRecovery(script, EU, attestation);
        } catch (RefusedException refusal) {
            assertThat(refusal).hasMessageContaining(expectedCause);
            return false;
        }
        script.cluster.getRecoveryOperator(US).start();
        script.recoverJurisdiction(EU, () -> lossEnds.forEach(Runnable::run));
        return true;
    }
}

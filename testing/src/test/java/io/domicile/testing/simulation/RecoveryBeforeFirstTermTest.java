package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryBeforeFirstTermTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoversFromRegionThatWasCutOffSinceItsBootstrap(boolean restoresDisks) {
        Topology topology = ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT);
        FaultScript.runFromFirstStart(topology, ShardSettings.DEFAULT, script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            Map<SimulatedNode, SimulatedDisk.Snapshot> snapshots = nodes.stream()
                    .collect(Collectors.toMap(
                            node -> node, node -> node.getDevice().disk.takeSnapshot()));
            RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
            Predicate<SimulatedNode> isBootstrapped =
                    node -> script.listGroups(node).stream().allMatch(GroupStatus::getElectable);
            script.waitUntil(() -> nodes.stream().anyMatch(isBootstrapped));
            assertThat(RecoveryProcedure.isNeeded(topology, operator.listReports()))
                    .as("needed before the loss")
                    .isFalse();
            SimulatedNode survivor =
                    nodes.stream().filter(isBootstrapped).findFirst().orElseThrow();
            script.cutLinks((from, to) -> from == survivor.machine || to == survivor.machine);
            script.runForMillis(1_000);
            assertThat(script.listGroups(survivor)).allMatch(group -> group.getTerm() == 0);
            Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
            for (SimulatedNode node : nodes) {
                if (node != survivor) {
                    node.holdDown(true);
                    if (restoresDisks) {
                        node.getDevice().disk.restoreSnapshot(snapshots.get(node));
                        node.markUntrusted();
                    } else {
                        node.replaceDevice(true);
                    }
                    node.release();
                }
            }
            // The frames in flight must be lost too.
            script.runForMillis(3_000);
            script.healLinks();
            script.runForMillis(3_000);

            assertThat(RecoveryProcedure.isNeeded(topology, operator.listReports()))
                    .as("needed after the loss")
                    .isTrue();
            script.recoverJurisdiction(EU, endLoss);

            assertThat(script.call(EU, script.createCustomer(0)).hasPlacement()).isTrue();
        });
    }
}

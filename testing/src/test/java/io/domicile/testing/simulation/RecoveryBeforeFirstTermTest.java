package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class RecoveryBeforeFirstTermTest {
    @Test
    void recoversFromRegionThatWasCutOffSinceItsBootstrap() {
        Topology topology = ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT);
        FaultScript.runFromFirstStart(topology, ShardSettings.DEFAULT, script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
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
                    node.replaceDevice(true);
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

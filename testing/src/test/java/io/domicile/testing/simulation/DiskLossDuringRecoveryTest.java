package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.RecoveryStatus;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class DiskLossDuringRecoveryTest {
    @Test
    void requiresRepeatIfDiskThatWasReplacedBetweenTwoPollsLeadsReconciliation() {
        FaultScript.run(script -> {
            RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
            RecoveryProcedure procedure = new RecoveryProcedure(List.of("us", "br"), 1);
            Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
            SimulatedNode replaced = script.getNode(EU, 2);
            replaceDisk(script.getNode(EU, 1));
            replaceDisk(replaced);
            script.runForMillis(3_000);
            runProcedureUntil(script, procedure, () -> procedure.getIncarnation() > 0);
            // The reconciliation waits for the other jurisdictions.
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            runProcedureUntil(
                    script,
                    procedure,
                    () -> operator.listReports().stream().noneMatch(RecoveryProcedure.Report::isRecovering));
            replaceDisk(replaced);
            script.runForMillis(1_000);
            script.waitUntil(() -> script.listGroups(replaced).stream().noneMatch(GroupStatus::getRecovering));
            for (int region = 0; region < 2; region++) {
                script.getNode(EU, region).holdDown(false);
                script.runForMillis(2_000);
                script.getNode(EU, region).release();
                script.runForMillis(4_000);
            }
            assertThat(script.listGroups(replaced)).anyMatch(group -> group.getLeading() && group.getReconciling());
            script.healLinks();

            assertThatThrownBy(() -> finishProcedure(script, procedure))
                    .isInstanceOf(RecoveryProcedure.BlockedException.class)
                    .hasMessage("[" + replaced.machine.name + "] lost state after the order; repeat the command");

            script.recoverJurisdiction(EU, endLoss);
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void emptyDiskKeepsOrderedPlansWhenItJoinsPreviousIncarnation() {
        FaultScript.run(script -> {
            SimulatedNode replaced = script.getNode(EU, 2);
            Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
            replaceDisk(script.getNode(EU, 1));
            replaceDisk(replaced);
            script.runForMillis(3_000);
            finishProcedure(script, new RecoveryProcedure(List.of("us", "br"), 1));
            script.waitUntilSettled();

            script.cutLinks((from, to) -> from == replaced.machine || to == replaced.machine);
            replaceDisk(script.getNode(EU, 1));
            replaceDisk(replaced);
            script.runForMillis(3_000);
            RecoveryProcedure procedure = new RecoveryProcedure(List.of("us", "br"), 2);
            runProcedureUntil(script, procedure, () -> procedure.getIncarnation() == 2);
            script.waitUntil(() -> getRecoveryStatus(replaced).getOrderedIncarnation() == 2);
            assertThat(getRecoveryStatus(replaced).getIncarnation()).isZero();
            script.healLinks();
            script.waitUntil(() -> getRecoveryStatus(replaced).getIncarnation() == 1);

            finishProcedure(script, procedure);
            endLoss.run();
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    private static RecoveryStatus getRecoveryStatus(SimulatedNode node) {
        return node.findShard(0).getStatus().getRecovery();
    }

    private static void finishProcedure(FaultScript script, RecoveryProcedure procedure) {
        RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
        runProcedureUntil(
                script, procedure, () -> !RecoveryProcedure.isNeeded(operator.getTopology(), operator.listReports()));
    }

    private static void replaceDisk(SimulatedNode node) {
        node.holdDown(true);
        node.replaceDevice(true);
        node.release();
    }

    private static void runProcedureUntil(FaultScript script, RecoveryProcedure procedure, BooleanSupplier condition) {
        RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
        script.waitUntil(() -> {
            ForcedRebuild order =
                    procedure.planOrder(script.getNode(EU, 0).getDevice().topology, operator.listReports());
            if (order != null) {
                script.cluster.listNodes(EU).forEach(node -> operator.sendOrder(node, order));
            }
            script.runForMillis(RecoveryOperator.POLL_MILLIS);
            return condition.getAsBoolean();
        });
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.storage.disk.SimulatedDisk.Snapshot;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An upgrade cannot tell whether a disk was restored, or has only new metadata. */
class UnverifiedDiskTest {
    @Test
    void restoredDiskFormsNoQuorumWithLaggingPeer() {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            SimulatedNode restored = nodes.getFirst();
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            nodes.get(2).holdDown(true);
            Snapshot backup = restored.getDevice().disk.takeSnapshot();
            script.write(EU, "key", "new");
            nodes.subList(0, 2).forEach(node -> node.holdDown(true));
            restored.getDevice().disk.restoreSnapshot(backup);
            restored.markUnverified();

            restored.release();
            nodes.get(2).release();
            script.runForMillis(1_000);
            restored.crash(true);
            script.runForMillis(10_000);

            assertThat(script.listGroups(restored)).noneMatch(GroupStatus::hasLeaderRegion);
            nodes.get(1).release();
            script.waitUntilSettled();
            assertThat(script.read(EU, "key")).isEqualTo("new");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void intactDisksNeedNoOperatorAndThenSurviveRegionLoss(int unverifiedCount) {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            nodes.getFirst().holdDown(true);
            script.write(EU, "key", "new");
            nodes.subList(1, 3).forEach(node -> node.holdDown(true));
            nodes.subList(0, unverifiedCount).forEach(SimulatedNode::markUnverified);

            nodes.forEach(SimulatedNode::release);
            script.waitUntilSettled();

            nodes.forEach(node -> node.holdDown(true));
            nodes.subList(0, 2).forEach(SimulatedNode::release);
            assertThat(script.read(EU, "key")).isEqualTo("new");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stoppedRegionMakesRecoveryNecessaryOnlyBesideDistrustedDisk(boolean hasDistrustedDisk) {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            nodes.forEach(node -> node.holdDown(true));
            nodes.forEach(SimulatedNode::markUnverified);
            if (hasDistrustedDisk) {
                nodes.getFirst().markUntrusted();
            }
            nodes.subList(0, 2).forEach(SimulatedNode::release);
            script.runForMillis(10_000);

            assertThat(RecoveryProcedure.isNeeded(
                            script.cluster.maps.getTopology(),
                            script.cluster.getRecoveryOperator(EU).listReports()))
                    .isEqualTo(hasDistrustedDisk);
        });
    }

    @Test
    void operatorRecoversUnverifiedDisksBesideDistrustedOne() {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            nodes.forEach(node -> node.holdDown(true));
            nodes.forEach(SimulatedNode::markUnverified);
            nodes.getFirst().markUntrusted();
            nodes.forEach(SimulatedNode::release);
            script.runForMillis(10_000);
            assertThat(script.listGroups(nodes.get(1))).noneMatch(GroupStatus::hasLeaderRegion);

            script.recoverJurisdiction(EU, () -> {});

            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.GroupStatus;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes of other jurisdictions reveal block-level rollbacks that no peer can see. */
class ForeignWitnessTest {
    private static final int REPORT_MILLIS = 1_500;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rollbackOfAllDisksIsRevealedBeforeAnyServes(boolean restartsWitnesses) {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            Runnable rollback = takeSnapshots(nodes);
            script.write(EU, "key", "new");
            script.runForMillis(REPORT_MILLIS);
            rollback.run();
            if (restartsWitnesses) {
                script.cluster.listNodes(BR).forEach(node -> node.holdDown(true));
                script.cluster.listNodes(US).forEach(node -> node.crash(true));
            }

            nodes.forEach(SimulatedNode::release);

            assertDistrustedBeforeService(script, nodes);
        });
    }

    @Test
    void rollbackToBeforeRecoveryIsRevealed() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            node.holdDown(true);
            SimulatedDisk.Snapshot snapshot = node.getDevice().disk.takeSnapshot();
            node.markUntrusted();
            node.release();
            script.waitUntilSettled();
            script.cluster.listNodes(EU).forEach(each -> each.holdDown(true));
            node.getDevice().disk.restoreSnapshot(snapshot);

            node.release();

            assertDistrustedBeforeService(script, List.of(node));
        });
    }

    @Test
    void jurisdictionRestartsWhileAllOthersAreDown() {
        FaultScript.run(script -> {
            script.cluster.nodes.forEach(node -> node.holdDown(true));
            long startMillis = script.getNowMillis();

            script.cluster.listNodes(EU).forEach(SimulatedNode::release);

            script.waitUntil(() -> script.countLedGroups(script.getNode(EU, 0)) > 0);
            assertThat(script.getNowMillis() - startMillis).isLessThan(3_500);
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void nodeBesideServingPeersDoesNotWaitForWitnesses() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            node.holdDown(true);
            script.runForMillis(2_000);

            node.release();

            script.runForMillis(1_000);
            assertThat(script.listGroups(node)).allMatch(GroupStatus::getCaughtUp);
        });
    }

    @Test
    void witnessThatMissedRecoveriesAndDiskReplacementAcceptsTheDisk() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            Runnable rollback = takeSnapshots(List.of(node));
            node.holdDown(true);
            node.markUntrusted();
            node.release();
            script.waitUntilSettled();
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            // The second recovery starts from the same state as the first, so it has the same recovery count.
            rollback.run();
            node.markUntrusted();
            node.release();
            SimulatedNode replaced = script.getNode(EU, 1);
            script.waitUntilSettled();
            replaced.holdDown(true);
            replaced.replaceDevice(true);
            replaced.release();
            script.waitUntilSettled();
            script.runForMillis(REPORT_MILLIS);
            script.cluster.listNodes(EU).forEach(each -> each.holdDown(true));
            script.healLinks();

            script.cluster.listNodes(EU).forEach(SimulatedNode::release);

            script.waitUntilSettled();
            assertThat(script.cluster.nodes).allMatch(each -> script.getCounter(each, "stale_disks_detected") == 0);
        });
    }

    @Test
    void idleWitnessesDoNotMakeEachOtherSync() {
        FaultScript.run(script -> {
            script.cluster.nodes.forEach(node -> node.getAgent().stop());
            script.runForMillis(5_000);
            List<Long> syncCounts = listSyncCounts(script);

            script.runForMillis(5_000);

            assertThat(listSyncCounts(script)).isEqualTo(syncCounts);
        });
    }

    private static List<Long> listSyncCounts(FaultScript script) {
        return script.cluster.nodes.stream()
                .map(node -> script.getCounter(node, "log_syncs"))
                .toList();
    }

    /** Returns an action that holds the nodes down and restores their present disks. */
    private static Runnable takeSnapshots(List<SimulatedNode> nodes) {
        List<SimulatedDisk.Snapshot> snapshots =
                nodes.stream().map(node -> node.getDevice().disk.takeSnapshot()).toList();
        return () -> nodes.forEach(node -> {
            node.holdDown(true);
            node.getDevice().disk.restoreSnapshot(snapshots.get(nodes.indexOf(node)));
        });
    }

    /** Leaves the nodes down, since only an operator can accept the loss. */
    private static void assertDistrustedBeforeService(FaultScript script, List<SimulatedNode> nodes) {
        long deadlineMillis = script.getNowMillis() + 2_400;
        script.waitUntil(() -> {
            assertThat(script.getNowMillis()).isLessThan(deadlineMillis);
            List<GroupStatus> groups = nodes.stream()
                    .flatMap(node -> script.listGroups(node).stream())
                    .toList();
            assertThat(groups).noneMatch(GroupStatus::getLeading);
            return groups.stream().allMatch(GroupStatus::getRecovering);
        });
        nodes.forEach(node -> node.holdDown(true));
    }
}

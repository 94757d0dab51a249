package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.MoveReference;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.Response;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored log ends with the cutover of a move, and does not show whether that was committed. */
class UncommittedCutoverRecoveryTest {
    @Test
    void keepsCustomerIfLostHistoryAbortedMove() {
        FaultScript.run(script -> {
            abortMoveAtSuccessor(script, logUncommittedCutover(script));

            script.recoverJurisdiction(EU, replaceOtherDisks(script));

            requireRecordOnEveryReplica(script);
        });
    }

    @Test
    void keepsCustomerIfNodesReplayTheirLogsAfterRecovery() {
        FaultScript.run(script -> {
            abortMoveAtSuccessor(script, logUncommittedCutover(script));
            script.recoverJurisdiction(EU, replaceOtherDisks(script));

            script.cluster.listNodes(EU).forEach(node -> node.holdDown(true));
            script.cluster.listNodes(EU).forEach(SimulatedNode::release);
            script.waitUntilSettled();

            requireRecordOnEveryReplica(script);
        });
    }

    @Test
    void commitsMoveIfDestinationIsStillPrepared() {
        FaultScript.run(script -> {
            int attempt = logUncommittedCutover(script);

            script.recoverJurisdiction(EU, replaceOtherDisks(script));

            assertThat(script.getMove(EU, attempt).getState()).matches(TrackedMove::isCommitted);
            waitForDestination(script, Residence.RESIDENCE_RESIDENT);
            assertThat(script.read(US, "key")).isEqualTo("old");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void keepsCustomerIfRecoveryElectsLearner(int learnerRegion) {
        FaultScript.run(script -> {
            SimulatedNode voter = script.getNode(EU, 0);
            Machine spare = script.cluster.listSpares(EU).stream()
                    .filter(machine -> machine.region == learnerRegion)
                    .findFirst()
                    .orElseThrow();
            NodeAddress address = new NodeAddress(spare.name, spare.name, 1, 2, 3);
            String drainedName = script.getNode(EU, learnerRegion).machine.name;
            MapEditor editor = new MapEditor(script.cluster, EU);
            editor.addEdit(
                    "add a node", false, (map, _) -> MapEdits.addNode(map, "eu-" + (learnerRegion + 1), address));
            script.waitUntil(() -> editor.findPendingEdit() == null);
            SimulatedNode learner = script.cluster.getNode(spare);
            editor.addEdit("drain a node", false, (map, _) -> MapEdits.drainNode(map, drainedName));
            int partition = getGroup(script, voter).getPartition();
            script.waitUntil(() -> script.listGroups(learner).stream()
                    .anyMatch(group ->
                            group.getPartition() == partition && group.getHome() == 0 && group.getLastIndex() > 0));
            // Delays the promotion of the learner until after the cutover.
            script.cutLinks((from, to) -> from == learner.machine && to == voter.machine);
            int attempt = script.startMove(EU, US);
            waitForDestination(script, Residence.RESIDENCE_PREPARED);
            script.healLinks();
            isolateDuringCutover(script, List.of(voter, learner));
            abortMoveAtSuccessor(script, attempt);
            Runnable endLoss = replaceOtherDisks(script);

            // A candidate needs the votes of all participants, so the voter cannot win.
            script.cutLinks((from, to) -> from == voter.machine && to == script.getNode(EU, 2).machine);
            script.cluster.getRecoveryOperator(EU).start();
            script.waitUntil(() -> learner.isRunning()
                    && script.listGroups(learner).stream()
                            .anyMatch(group -> group.getPartition() == partition
                                    && group.getHome() == 0
                                    && group.getReconciling()));
            assertThat(getGroup(script, learner).getLeading()).isTrue();
            script.healLinks();
            script.waitUntilSettled();
            script.runForMillis(RecoveryOperator.POLL_MILLIS);
            endLoss.run();

            requireRecordOnEveryReplica(script);
        });
    }

    /** No loss is accepted, so the simulator also requires that every replica applies the original cutover. */
    @Test
    void appliesCutoverThatQuorumHasLogged() {
        FaultScript.run(script -> {
            int attempt = script.startMove(EU, US);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
            for (SimulatedNode node : script.cluster.listNodes(EU)) {
                node.holdDown(true);
                node.markUntrusted();
                node.release();
            }

            script.recoverJurisdiction(EU, () -> {});

            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            assertThat(script.read(US, "key")).isEqualTo("old");
        });
    }

    /** No loss is accepted, so the simulator requires that the source never serves the customer again. */
    @Test
    void repeatsCommittedCutoverThatOnlyOneDiskStillHas() {
        FaultScript.run(script -> {
            int attempt = script.startMove(EU, US);
            waitForDestination(script, Residence.RESIDENCE_PREPARED);
            script.getNode(EU, 2).holdDown(true);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
            script.getNode(EU, 0).holdDown(true);
            script.getNode(EU, 1).holdDown(true);
            script.getNode(EU, 1).replaceDevice(true);
            script.cluster.monitor.observeDiskLoss(EU);
            for (SimulatedNode node : script.cluster.listNodes(EU)) {
                node.markUntrusted();
                node.release();
            }

            script.recoverJurisdiction(EU, () -> {});

            assertThat(script.sumCounters(EU, "gaps_repaired")).isPositive();
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            assertThat(script.read(US, "key")).isEqualTo("old");
        });
    }

    /** Returns the attempt of the move. */
    private static int logUncommittedCutover(FaultScript script) {
        int attempt = script.startMove(EU, US);
        isolateDuringCutover(script, List.of(script.getNode(EU, 0)));
        return attempt;
    }

    /** Leaves {@code survivors}, of which the first is the leader, down and the border cut. */
    private static void isolateDuringCutover(FaultScript script, List<SimulatedNode> survivors) {
        List<Machine> machines = survivors.stream().map(node -> node.machine).toList();
        waitForDestination(script, Residence.RESIDENCE_PREPARED);
        long lastIndex = getGroup(script, survivors.getFirst()).getLastIndex();
        script.cutLinks(
                (from, to) -> from.jurisdiction == to.jurisdiction && machines.contains(from) != machines.contains(to));
        script.waitUntil(() ->
                survivors.stream().allMatch(node -> getGroup(script, node).getLastIndex() > lastIndex));
        script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
        script.runForMillis(100);
        assertThat(survivors)
                .allMatch(node -> getGroup(script, node).getMembership().getVersion() == 1);
        survivors.forEach(node -> node.holdDown(false));
    }

    private static void abortMoveAtSuccessor(FaultScript script, int attempt) {
        Request abort = script.customer
                .createRequest()
                .setAbortMove(MoveReference.newBuilder().setAttempt(attempt))
                .build();
        Response response =
                script.await(script.startCall(script.cluster.listClients(EU).getLast(), abort));
        assertThat(response.getMove().getState()).isEqualTo(MoveState.MOVE_STATE_ABORTING);
        script.healLinks();
        waitForDestination(script, Residence.RESIDENCE_ABSENT);
    }

    static Runnable replaceOtherDisks(FaultScript script) {
        List<SimulatedNode> others = List.of(script.getNode(EU, 1), script.getNode(EU, 2));
        others.forEach(node -> node.holdDown(true));
        Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
        script.healLinks();
        others.forEach(node -> node.replaceDevice(true));
        script.cluster.listNodes(EU).forEach(SimulatedNode::release);
        return endLoss;
    }

    private static void requireRecordOnEveryReplica(FaultScript script) {
        for (int home = 0; home < Topology.REGION_COUNT; home++) {
            Response rehome = script.call(EU, script.createRehome(home));
            assertThat(rehome.hasPlacement()).as("%s", rehome).isTrue();
            assertThat(script.read(EU, "key")).isEqualTo("old");
        }
    }

    private static void waitForDestination(FaultScript script, Residence expected) {
        script.waitUntil(() -> {
            CustomerHeader header =
                    script.cluster.monitor.getTracker(script.customer).getLatestHeader(US);
            return header != null && header.getPlacement().getResidence() == expected;
        });
    }

    private static GroupStatus getGroup(FaultScript script, SimulatedNode node) {
        return DiscardedEntryRecoveryTest.getGroup(script, node, 0);
    }
}

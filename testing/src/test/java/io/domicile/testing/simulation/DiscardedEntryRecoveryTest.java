package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The surviving disk has discarded entries in the old home's log, and an acknowledged write in the new home's. */
class DiscardedEntryRecoveryTest {
    @Test
    @ExpectedToFail(value = "a change does not name the release that it follows", withExceptions = AssertionError.class)
    void listsGapBehindDiscardedRehome() {
        FaultScript.run(script -> recoverAndRequireGap(script, 1, true));
    }

    @Test
    @ExpectedToFail(
            value = "each replica applies the first of two changes with one sequence number",
            withExceptions = InvariantViolation.class)
    void listsGapIfDiscardedWritesHaveSequenceOfSurvivingWrite() {
        FaultScript.run(script -> recoverAndRequireGap(script, 3, false));
    }

    @Test
    void listsGapIfDiscardedWritesPrecedeSurvivingWrite() {
        FaultScript.run(script -> recoverAndRequireGap(script, 2, false));
    }

    private static void recoverAndRequireGap(FaultScript script, int discardedWriteCount, boolean discardsRehome) {
        SimulatedNode survivor = script.getNode(EU, 0);
        SimulatedNode newHome = script.getNode(EU, 1);
        SimulatedNode successor = script.getNode(EU, 2);
        // The successor has the longer log, so it wins the election of the old home's group.
        script.cutLinks((from, to) -> from == survivor.machine && to == newHome.machine);
        script.write(EU, "key", "common");
        script.cutLinks((from, to) -> from == survivor.machine || to == survivor.machine);
        for (int index = 0; index < discardedWriteCount; index++) {
            sendUncommitted(script, survivor, script.createPut("discarded", "value").toBuilder(), index);
        }
        if (discardsRehome) {
            Placement placement = script.cluster
                    .monitor
                    .getTracker(script.customer)
                    .getLatestHeader(EU)
                    .getPlacement();
            sendUncommitted(
                    script,
                    survivor,
                    script.createRehome(1).toBuilder()
                            .setExpectedPlacementVersion(placement.getEpoch() + placement.getAttempt()),
                    discardedWriteCount);
        }
        script.waitUntil(() -> getGroup(script, successor, 0).getLeading());
        SimulatedClient client = script.cluster.listClients(EU).getLast();
        for (Request request : List.of(
                script.createPut("lost", "value"), script.createRehome(1), script.createPut("key", "surviving"))) {
            script.await(script.startCall(client, request));
        }
        script.healLinks();
        script.cutLinks((from, to) -> List.of(from, to).containsAll(List.of(survivor.machine, successor.machine)));
        script.waitUntil(() -> getGroup(script, survivor, 1).getLastIndex()
                >= getGroup(script, newHome, 1).getLastIndex());
        newHome.holdDown(true);
        successor.holdDown(true);
        Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
        script.healLinks();
        for (SimulatedNode node : List.of(newHome, successor)) {
            node.replaceDevice(true);
            node.release();
        }

        script.recoverJurisdiction(EU, endLoss);

        assertThat(script.cluster.getRecoveryOperator(EU).listReports())
                .flatMap(report -> report.status().getRecovery().getCustomersWithGapsList())
                .containsOnly(script.customer.digest().toString());
    }

    private static void sendUncommitted(
            FaultScript script, SimulatedNode leader, Request.Builder request, int requestIndex) {
        long lastIndex = getGroup(script, leader, 0).getLastIndex();
        CompletableFuture<Response> response = script.askNode(
                leader,
                request.setRequestId(RequestId.newBuilder()
                                .setClientId(requestIndex + 1)
                                .setCreatedAtMillis(leader.machine.clock.getWallMillis() + 1_000 + requestIndex))
                        .build());
        script.waitUntil(() -> response.isDone() || getGroup(script, leader, 0).getLastIndex() > lastIndex);
        assertThat(response).isNotDone();
    }

    private static GroupStatus getGroup(FaultScript script, SimulatedNode node, int home) {
        int partition = script.cluster.scenario.topology().getPartition(script.customer.digest());
        return script.listGroups(node).stream()
                .filter(group -> group.getPartition() == partition && group.getHome() == home)
                .findFirst()
                .orElseThrow();
    }
}

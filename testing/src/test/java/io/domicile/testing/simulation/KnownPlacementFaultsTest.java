package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One script for each fault of placement and migration that other databases have shipped. */
class KnownPlacementFaultsTest {
    @Test
    void readThatRacesTheRemovalOfAReplicaIsRedirected() {
        FaultScript.run(script -> {
            SimulatedNode leaving = script.getNode(EU, 0);
            replaceNode(script, leaving);

            script.waitUntil(() -> {
                Response response = script.await(script.askNode(leaving, script.createGet("key")));
                if (!response.hasRedirect()) {
                    assertThat(response.getTransaction()
                                    .getResults(0)
                                    .getValue()
                                    .toStringUtf8())
                            .isEqualTo("old");
                }
                return response.getRedirect().getNotHosted();
            });
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void learnerMakesNoQuorumWithTheVoterOfItsOwnRegion() {
        FaultScript.run(script -> {
            SimulatedNode leaving = script.getNode(EU, 0);
            int partition = script.cluster.scenario.topology().getPartition(script.customer.digest());
            replaceNode(script, leaving);
            script.waitUntil(() -> script.cluster.listNodes(EU).size() == 4
                    && script.cluster.listNodes(EU).getLast().isRunning()
                    && script.listGroups(script.cluster.listNodes(EU).getLast()).stream()
                            .anyMatch(group -> group.getPartition() == partition
                                    && group.getHome() == 0
                                    && !group.getRecovering()));
            script.cutLinks((from, to) -> !from.hostsClient && !to.hostsClient && from.region != to.region);

            assertThat(script.call(EU, script.createPut("key", "new")).hasFailure())
                    .isTrue();
        });
    }

    @Test
    void drainWithoutLegalTargetLeavesOneReplicaInEachRegion() {
        FaultScript.run(script -> {
            MapEditor editor = new MapEditor(script.cluster, EU);
            Machine spare = script.cluster.listSpares(EU).stream()
                    .filter(machine -> machine.region == 1)
                    .findFirst()
                    .orElseThrow();
            SimulatedNode draining = script.getNode(EU, 0);
            editor.addEdit("add", false, (topology, _) -> MapEdits.addNode(topology, "eu-2", createAddress(spare)));
            editor.addEdit("drain", false, (topology, _) -> MapEdits.drainNode(topology, draining.machine.name));
            script.waitUntil(() -> editor.findPendingEdit() == null);
            script.runForMillis(40_000);

            for (int partition = 0; partition <= FaultScript.PARTITION_COUNT; partition++) {
                List<Topology.Replica> replicas = script.cluster.maps.listReplicas(EU, partition);
                assertThat(replicas).extracting(Topology.Replica::region).containsExactlyInAnyOrder(0, 1, 2);
                assertThat(replicas).anyMatch(replica -> replica.nodeId() == draining.nodeId);
            }
            script.write(EU, "key", "new");
        });
    }

    @Test
    void deleteDuringAMoveDoesNotComeBack() {
        FaultScript.run(script -> {
            // The destination stages the record, but the source does not hear of it and keeps serving.
            script.cutLinks((from, to) -> from.jurisdiction == US && to.jurisdiction == EU);
            int attempt = script.startMove(EU, US);
            script.waitUntil(
                    () -> script.cluster.monitor.getTracker(script.customer).getLatestHeader(US) != null);
            Response deletion = script.call(
                    EU, script.createTransaction(script.createOperation(OperationType.OPERATION_TYPE_DELETE, "key")));
            assertThat(deletion.hasTransaction()).isTrue();
            script.healLinks();
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);

            assertThat(script.call(US, script.createGet("key"))
                            .getTransaction()
                            .getResults(0)
                            .getVersion())
                    .isZero();
        });
    }

    @Test
    void lateErasureLeavesACustomerWhoHasComeBack() {
        FaultScript.run(script -> {
            SimulatedNode holder = script.getNode(EU, 0);
            holder.holdDown(true);
            int departure = script.startMove(EU, US);
            script.waitForMove(departure, MoveState.MOVE_STATE_ERASING);
            script.write(US, "key", "new");
            int homecoming = script.startMove(US, EU);
            script.waitForMove(homecoming, MoveState.MOVE_STATE_ERASING);
            assertThat(script.getMove(EU, departure).getWaitingForList()).contains(holder.machine.name);

            holder.release();
            script.waitForMove(homecoming, MoveState.MOVE_STATE_DONE);
            script.waitUntilSettled();

            Response response = script.await(script.askNode(holder, script.createGet("key")));
            assertThat(response.getTransaction().getResults(0).getValue().toStringUtf8())
                    .isEqualTo("new");
        });
    }

    @Test
    void stagedCopyOnADeadNodeBlocksNoLaterMove() {
        FaultScript.run(script -> {
            script.cutLinks((from, to) -> from.jurisdiction == US && to.jurisdiction == EU);
            int abandoned = script.startMove(EU, US);
            script.waitUntil(
                    () -> script.cluster.monitor.getTracker(script.customer).getLatestHeader(US) != null);
            script.runForMillis(100);
            script.getNode(US, 1).holdDown(true);
            script.abortMove(EU, abandoned);
            script.healLinks();

            int attempt = script.startMove(EU, BR);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
            script.write(BR, "key", "new");

            // The customer has moved, but a copy may remain on the dead node, so the move is not done.
            script.runForMillis(10_000);
            assertThat(script.getMove(EU, attempt).getState()).isEqualTo(MoveState.MOVE_STATE_ERASING);
            script.getNode(US, 1).release();
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void customerIsCreatedInOnlyOneRegion() {
        FaultScript.runWithoutCustomer(script -> {
            List<SimulatedClient> clients = script.cluster.listClients(EU);
            CompletableFuture<Response> first = script.startCall(clients.getFirst(), script.createCustomer(1));
            CompletableFuture<Response> second = script.startCall(clients.getLast(), script.createCustomer(2));
            List<Response> responses = List.of(script.await(first), script.await(second));

            assertThat(responses).filteredOn(Response::hasPlacement).hasSize(1);
            assertThat(responses)
                    .filteredOn(Response::hasFailure)
                    .extracting(response -> response.getFailure().getCode())
                    .containsExactly(FailureCode.FAILURE_CODE_CUSTOMER_EXISTS);

            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            assertThat(script.call(EU, script.createCustomer(0)).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_EXISTS);
        });
    }

    @Test
    void delayedRepeatOfAMoveRequestDoesNotMoveAReturnedCustomer() {
        FaultScript.run(script -> {
            Request delayed = createDelayedAttempt(script, createMoveToUs(script));
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            script.waitForMove(script.startMove(US, EU), MoveState.MOVE_STATE_DONE);

            assertSuperseded(script, delayed);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void delayedRepeatOfAMoveRequestDoesNotRestartAnAbortedMove() {
        FaultScript.run(script -> {
            Request delayed = createDelayedAttempt(script, createMoveToUs(script));
            int attempt = script.startMove(EU, US);
            script.abortMove(EU, attempt);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ABORTED);

            assertSuperseded(script, delayed);
        });
    }

    @Test
    void delayedRepeatOfARehomeDoesNotUndoALaterOne() {
        FaultScript.run(script -> {
            Request delayed = createDelayedAttempt(script, script.createRehome(1));
            script.call(EU, script.createRehome(1));
            script.call(EU, script.createRehome(0));
            // The new home applies the release.
            script.write(EU, "key", "old");

            assertSuperseded(script, delayed);
        });
    }

    private static Request createMoveToUs(FaultScript script) {
        return script.customer
                .createRequest()
                .setStartMove(StartMove.newBuilder().setDestinationJurisdiction("us"))
                .build();
    }

    /** Returns an attempt that would take effect now, from a client whose clock is a minute ahead. */
    private static Request createDelayedAttempt(FaultScript script, Request request) {
        SimulatedNode node = script.getNode(EU, 0);
        Request.Builder attempt = request.toBuilder()
                .setRequestId(RequestId.newBuilder().setCreatedAtMillis(node.machine.clock.getWallMillis() + 60_000));
        long version =
                script.await(script.askNode(node, attempt.build())).getFailure().getPlacementVersion();
        assertThat(version).isPositive();
        return attempt.setExpectedPlacementVersion(version).build();
    }

    private static void assertSuperseded(FaultScript script, Request delayed) {
        PlacementTracker tracker = script.cluster.monitor.getTracker(script.customer);
        Placement expectedPlacement = tracker.getLatestHeader(EU).getPlacement();
        Response response = script.await(script.askNode(script.getNode(EU, 0), delayed));

        assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_MOVING);
        script.write(EU, "key", "new");
        assertThat(tracker.getLatestHeader(EU).getPlacement()).isEqualTo(expectedPlacement);
    }

    /** Adds a node to the region of {@code leaving}, and drains {@code leaving}. */
    private static void replaceNode(FaultScript script, SimulatedNode leaving) {
        Machine spare = script.cluster.listSpares(EU).getFirst();
        MapEditor editor = new MapEditor(script.cluster, EU);
        editor.addEdit("add", false, (topology, _) -> MapEdits.addNode(topology, "eu-1", createAddress(spare)));
        editor.addEdit("drain", false, (topology, _) -> MapEdits.drainNode(topology, leaving.machine.name));
    }

    private static NodeAddress createAddress(Machine machine) {
        return new NodeAddress(machine.name, machine.name, 1, 2, 3);
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.checkErasureFinishes;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.moveCustomer;
import static io.domicile.testing.simulation.RegionRecoveryTest.getFailureCode;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A customer is erased while jurisdictions recover from complete copies. None of them may serve it or report a loss. */
class ErasureDuringRecoveryTest {
    private static final List<Integer> JURISDICTIONS = List.of(EU, US, BR);
    private static final int MAX_DELAY_MILLIS = 5_000;
    private static final Set<MoveState> COMMITTED_STATES =
            Set.of(MoveState.MOVE_STATE_ERASING, MoveState.MOVE_STATE_DONE);
    private static final Set<MoveState> ABORTED_STATES =
            Set.of(MoveState.MOVE_STATE_ABORTING, MoveState.MOVE_STATE_ABORTED);

    /** One inventory page has the home's reply from before the erasure, and the witness's reply from after it. */
    @Test
    void erasureBetweenRepliesOfHomeAndWitnessIsNotListed() {
        FaultScript.run(script -> {
            moveCustomer(script, EU, BR);
            restartOnCompleteCopies(script, US, 0);
            script.waitUntil(
                    () -> script.listGroups(script.getNode(US, 0)).stream().anyMatch(GroupStatus::getReconciling));
            script.cutLinks((from, to) -> from.jurisdiction == EU && to.jurisdiction == US);
            script.runForMillis(2 * MAX_DELAY_MILLIS);
            checkErasureFinishes(script, BR);

            script.healLinks();

            checkErasureHolds(script, BR);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {413, 417, 536, 606, 668, 776})
    void erasureHoldsDuringOverlappingRecoveries(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        FaultScript.runWithoutCustomer(ScaleSimulation.createTopology(1, 1), ShardSettings.DEFAULT, script -> {
            script.call(EU, script.createCustomer(random.nextInt(3)));
            script.write(EU, "key", "old");
            int home = moveRandomly(script, EU, random);
            scheduleFaults(script, random);
            home = moveRandomly(script, home, random);
            script.runForMillis(random.nextInt(2 * MAX_DELAY_MILLIS));

            startMove(script, home, StartMove.newBuilder());

            checkErasureHolds(script, home);
        });
    }

    /** Schedules the recoveries of us and br, and cuts of the border links to single nodes. */
    private static void scheduleFaults(FaultScript script, SplittableRandom random) {
        var events = script.cluster.environment.events;
        for (int jurisdiction : List.of(US, BR)) {
            int downtimeMillis = random.nextInt(MAX_DELAY_MILLIS);
            events.scheduleMillis(
                    random.nextInt(MAX_DELAY_MILLIS),
                    () -> restartOnCompleteCopies(script, jurisdiction, downtimeMillis));
        }
        for (int cutCount = random.nextInt(5); cutCount > 0; cutCount--) {
            int sender = random.nextInt(3);
            Machine receiver = script.getNode(chooseOtherJurisdiction(sender, random), random.nextInt(3)).machine;
            int startMillis = random.nextInt(2 * MAX_DELAY_MILLIS);
            int endMillis = startMillis + random.nextInt(1, 2 * MAX_DELAY_MILLIS);
            for (SimulatedNode node : script.cluster.listNodes(sender)) {
                events.scheduleMillis(startMillis, () -> script.cluster.network.cutLink(node.machine, receiver));
                events.scheduleMillis(endMillis, () -> script.cluster.network.healLink(node.machine, receiver));
            }
        }
    }

    private static void restartOnCompleteCopies(FaultScript script, int jurisdiction, int downtimeMillis) {
        for (SimulatedNode node : script.cluster.listNodes(jurisdiction)) {
            node.holdDown(false);
            node.markUntrusted();
            script.cluster.environment.events.scheduleMillis(downtimeMillis, node::release);
        }
        script.cluster.monitor.acceptDataLoss(jurisdiction);
        script.cluster.getRecoveryOperator(jurisdiction).start();
    }

    /** Runs up to three moves to their decisions, aborts some of them, and returns the customer's jurisdiction. */
    private static int moveRandomly(FaultScript script, int initialHome, SplittableRandom random) {
        int home = initialHome;
        for (int moveCount = random.nextInt(4); moveCount > 0; moveCount--) {
            int source = home;
            int destination = chooseOtherJurisdiction(source, random);
            int attempt = startMove(
                    script,
                    source,
                    StartMove.newBuilder().setDestinationJurisdiction(Scenario.JURISDICTIONS.get(destination)));
            script.runForMillis(random.nextInt(1_000));
            if (random.nextInt(3) == 0) {
                script.abortMove(source, attempt);
            }
            AtomicReference<MoveState> state = new AtomicReference<>();
            script.waitUntil(() -> {
                state.set(script.getMove(source, attempt).getState());
                return COMMITTED_STATES.contains(state.get()) || ABORTED_STATES.contains(state.get());
            });
            home = COMMITTED_STATES.contains(state.get()) ? destination : source;
        }
        return home;
    }

    /** Repeats the request until {@code source} accepts it, and returns the attempt number. */
    private static int startMove(FaultScript script, int source, StartMove.Builder move) {
        Request request = script.customer.createRequest().setStartMove(move).build();
        AtomicReference<Response> response = new AtomicReference<>();
        script.waitUntil(() -> {
            response.set(script.call(source, request));
            return response.get().hasMove();
        });
        return MoveId.parse(response.get().getMove().getMoveId()).attempt();
    }

    private static int chooseOtherJurisdiction(int jurisdiction, SplittableRandom random) {
        return (jurisdiction + random.nextInt(1, 3)) % 3;
    }

    private static void checkErasureHolds(FaultScript script, int home) {
        long faultEndMillis = script.getNowMillis() + 4 * MAX_DELAY_MILLIS;
        while (script.getNowMillis() < faultEndMillis) {
            assertThat(JURISDICTIONS)
                    .as("jurisdictions that serve the erased customer")
                    .noneMatch(jurisdiction ->
                            script.call(jurisdiction, script.createGet("key")).hasTransaction());
            script.runForMillis(200);
        }
        script.waitUntilSettled();
        assertThat(getFailureCode(script, home)).isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
        for (int jurisdiction : JURISDICTIONS) {
            assertThat(getFailureCode(script, jurisdiction))
                    .isIn(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND, FailureCode.FAILURE_CODE_WRONG_JURISDICTION);
            for (var report : script.cluster.getRecoveryOperator(jurisdiction).listReports()) {
                assertThat(report.status().getRecovery().getUnrepeatedErasuresList())
                        .as("unrepeated_erasures")
                        .isEmpty();
                assertThat(report.status().getQuarantinedCustomersList())
                        .as("quarantined_customers")
                        .isEmpty();
            }
        }
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.MoveState;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** A customer leaves {@code eu}, whose clients all hold filters from before its creation, and keep sending its contents. */
enum ResidenceRace {
    REPLICA_MISSES_CREATION_AND_MOVE(1, ResidenceRace::missCreationAndMove),
    CLIENT_MISSES_MOVE(1, ResidenceRace::missMove),
    COLLECTOR_LOSES_SHARD(2, ResidenceRace::cutCollectors),
    PUBLISHER_IS_ROLLED_BACK(1, ResidenceRace::rollBackPublisher);

    private static final int READ_INTERVAL_MILLIS = 50;
    private static final int SETTLE_MILLIS = 5_000;

    /** Runs the race with the given ordinal, and returns the violated invariant's name or an empty string. */
    static final class Runner implements LongFunction<String> {
        @Override
        public String apply(long ordinal) {
            try {
                values()[(int) ordinal].runRace();
                return "";
            } catch (InvariantViolation violation) {
                return violation.getInvariant().name();
            }
        }
    }

    private final int nodesPerRegion;
    private final Consumer<FaultScript> steps;

    ResidenceRace(int nodesPerRegion, Consumer<FaultScript> steps) {
        this.nodesPerRegion = nodesPerRegion;
        this.steps = steps;
    }

    void runRace() {
        FaultScript.runWithoutCustomer(
                ScaleSimulation.createTopology(nodesPerRegion, 2), ShardSettings.DEFAULT, script -> {
                    script.cluster.listClients(EU).forEach(client -> readRepeatedly(script, client));
                    script.runForMillis(SETTLE_MILLIS);
                    assertThat(script.sumCounters(EU, "residence_filters_sent"))
                            .isEqualTo(script.cluster.listClients(EU).size());
                    steps.accept(script);
                    script.runForMillis(SETTLE_MILLIS);
                });
    }

    private static void readRepeatedly(FaultScript script, SimulatedClient client) {
        client.submit(script.createGet("key"), null, _ -> {});
        script.cluster.environment.events.scheduleMillis(READ_INTERVAL_MILLIS, () -> readRepeatedly(script, client));
    }

    private static int createAndMoveCustomer(FaultScript script) {
        assertThat(script.call(EU, script.createCustomer(0)).hasPlacement()).isTrue();
        return script.startMove(EU, US);
    }

    private static void missCreationAndMove(FaultScript script) {
        Machine lagging = script.getNode(EU, 2).machine;
        script.cutLinks((from, to) -> !from.hostsClient && !to.hostsClient && (from == lagging || to == lagging));
        int attempt = createAndMoveCustomer(script);
        script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
        script.runForMillis(SETTLE_MILLIS);
        script.healLinks();
        script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
    }

    private static void missMove(FaultScript script) {
        script.cutLinks((from, _) -> from.hostsClient && from.jurisdiction == EU && from.region == 2);
        script.waitForMove(createAndMoveCustomer(script), MoveState.MOVE_STATE_DONE);
        for (SimulatedNode node : script.cluster.listNodes(EU)) {
            node.holdDown(false);
            node.release();
        }
        script.healLinks();
    }

    private static void cutCollectors(FaultScript script) {
        script.cutLinks((from, to) -> !from.hostsClient
                && !to.hostsClient
                && from.jurisdiction == to.jurisdiction
                && from.region == to.region);
        script.waitForMove(createAndMoveCustomer(script), MoveState.MOVE_STATE_DONE);
    }

    /** No node can tell the publisher that its disk is old. */
    private static void rollBackPublisher(FaultScript script) {
        SimulatedNode node = script.getNode(EU, 2);
        SimulatedDisk.Snapshot snapshot = node.getDevice().disk.takeSnapshot();
        script.waitForMove(createAndMoveCustomer(script), MoveState.MOVE_STATE_DONE);
        script.cutLinks((from, to) -> from.region != to.region || from.jurisdiction != to.jurisdiction);
        node.holdDown(true);
        node.getDevice().disk.restoreSnapshot(snapshot);
        script.runForMillis(SETTLE_MILLIS);
        node.release();
        script.runForMillis(SETTLE_MILLIS);
    }
}

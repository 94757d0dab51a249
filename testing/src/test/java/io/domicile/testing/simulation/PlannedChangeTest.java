package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.testing.history.Call;
import io.domicile.testing.history.HistoryChecker;
import io.domicile.testing.simulation.Environment.TraceLevel;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Without faults, the operator's work fails no request and stalls none noticeably. */
class PlannedChangeTest {
    private static final int PARTITION_COUNT = 6;
    private static final int WARM_UP_MILLIS = 4_000;
    private static final int TIMEOUT_MILLIS = 120_000;
    private static final long MAX_LATENCY_NANOS = 250 * EventQueue.NANOS_PER_MILLI;
    private static final Set<FailureCode> UNAVAILABILITY_CODES = Set.of(
            FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN,
            FailureCode.FAILURE_CODE_UNAVAILABLE,
            FailureCode.FAILURE_CODE_OVERLOADED,
            FailureCode.FAILURE_CODE_MOVING);

    private Environment environment;
    private Recorder recorder;
    private Cluster cluster;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void growsToThreeNodesPerRegionAndShrinksBack(long seed) {
        runUnderLoad(seed, () -> {
            MapEditor editor = new MapEditor(cluster, 0);
            List<SimulatedNode> initialNodes = cluster.listNodes(0);
            for (Machine spare : cluster.listSpares(0).subList(0, 2 * Topology.REGION_COUNT)) {
                NodeAddress address = new NodeAddress(spare.name, spare.name, 1, 2, 3);
                editor.addEdit(
                        "add " + spare,
                        false,
                        (topology, view) -> MapEdits.addNode(topology, "eu-" + (spare.region + 1), address));
            }
            waitUntil(() -> editor.findPendingEdit() == null
                    && cluster.listNodes(0).stream()
                            .allMatch(node -> cluster.maps
                                            .getTopology()
                                            .listPartitions(node.nodeId)
                                            .size()
                                    >= 2)
                    && cluster.maps.findUnfinishedChange(cluster.nodes) == null);

            for (SimulatedNode node : cluster.listNodes(0)) {
                if (!initialNodes.contains(node)) {
                    String name = node.machine.name;
                    editor.addEdit("drain " + name, false, (topology, view) -> MapEdits.drainNode(topology, name));
                    editor.addEdit(
                            "remove " + name,
                            false,
                            (topology, view) -> MapEdits.removeNode(topology, name, view, false));
                }
            }
            waitUntil(() -> cluster.listNodes(0).equals(initialNodes));
            assertThat(cluster.membershipChecker.findStrayCopy()).isNull();
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void restartsEveryNodeInTurn(long seed) {
        runUnderLoad(seed, () -> {
            for (SimulatedNode node : cluster.nodes) {
                node.getShards().forEach(SimulatedShard::beginShutdown);
                waitUntil(() -> node.getShards().stream().noneMatch(SimulatedShard::isLeading));
                node.holdDown(false);
                environment.events.runForMillis(1_000);
                node.release();
                waitUntil(() -> node.getShards().stream()
                        .flatMap(shard -> shard.getStatus().getGroupsList().stream())
                        .allMatch(group -> group.getCaughtUp() && group.getLeaderRegion() == group.getHome()));
            }
        });
    }

    private void runUnderLoad(long seed, Runnable operatorWork) {
        environment = new Environment(seed, TraceLevel.NONE, System.out);
        recorder = new Recorder(environment);
        List<Customer> customers = Customer.drawCustomers(environment.createRandom("customers"), 18);
        Scenario scenario = ScaleSimulation.createScenario(
                ScaleSimulation.createTopology(1, PARTITION_COUNT),
                new Scenario.Load(customers.size(), 8, 100, 100, 0.02, 0, 0, 0, 0),
                List.of(0));
        cluster = new Cluster(environment, scenario, new Monitor(environment, customers));
        LogCapture.runCapturing(line -> environment.trace(TraceLevel.EVENTS, () -> line), () -> {
            cluster.nodes.forEach(SimulatedNode::start);
            Workload workload = new Workload(cluster, recorder, customers);
            workload.start();
            environment.events.runForMillis(WARM_UP_MILLIS);
            operatorWork.run();
            workload.stop();
            waitUntil(() -> recorder.getOutstandingCount() == 0);
        });
        // A locate may wait for another jurisdiction.
        List<Call> calls = recorder.getHistory().stream()
                .filter(call -> call.invokeNanos() >= WARM_UP_MILLIS * EventQueue.NANOS_PER_MILLI
                        && !call.request().hasLocate())
                .toList();
        assertThat(calls).hasSizeGreaterThan(1_000);
        assertThat(calls.stream()
                        .filter(call -> call.completeNanos() - call.invokeNanos() > MAX_LATENCY_NANOS
                                || (call.response().hasFailure()
                                        && UNAVAILABILITY_CODES.contains(
                                                call.response().getFailure().getCode())))
                        .map(call -> call.request().getCommandCase() + " from " + call.client() + " at "
                                + call.invokeNanos() / EventQueue.NANOS_PER_MILLI + " ms ends with "
                                + call.getOutcome() + " at " + call.completeNanos() / EventQueue.NANOS_PER_MILLI))
                .isEmpty();
        assertThat(HistoryChecker.findViolations(recorder.getHistory())).isEmpty();
    }

    private void waitUntil(BooleanSupplier condition) {
        long deadlineMillis = environment.events.getNowMillis() + TIMEOUT_MILLIS;
        while (!condition.getAsBoolean()) {
            assertThat(environment.events.getNowMillis()).isLessThan(deadlineMillis);
            environment.events.runForMillis(20);
        }
    }
}

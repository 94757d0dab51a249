package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.domicile.protocol.Digester;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The takeover of a lost region costs the same for any number of homes. */
class TakeoverCostTest {
    private static final int PARTITION_COUNT = 6;
    private static final int CREATION_BATCH_SIZE = 100;
    private static final int SETTLE_MILLIS = 5_000;

    /** One takeover takes 10 to 16 syncs at either size, depending on the timers' phases, so the test compares sums. */
    private static final int TAKEOVER_COUNT = 30;

    /** The limit of the write outage. */
    private static final int TAKEOVER_MILLIS = 1_500;

    private record Cost(long frameCount, long syncCount, long appliedChangeCount) {}

    @Test
    void hundredTimesAsManyHomesCostSameFramesAndSyncs() {
        List<Cost> small = measureTakeovers(CREATION_BATCH_SIZE);
        List<Cost> large = measureTakeovers(100 * CREATION_BATCH_SIZE);

        assertThat(small).allMatch(cost -> cost.syncCount() > 0);
        assertThat(sumCosts(large, Cost::frameCount))
                .isCloseTo(sumCosts(small, Cost::frameCount), withinPercentage(10));
        assertThat(sumCosts(large, Cost::syncCount)).isCloseTo(sumCosts(small, Cost::syncCount), withinPercentage(10));
        // Only the reports of the nodes to the catalog are applied meanwhile.
        assertThat(large).allMatch(cost -> cost.appliedChangeCount() < 20);
    }

    private static long sumCosts(List<Cost> costs, ToLongFunction<Cost> figure) {
        return costs.stream().mapToLong(figure).sum();
    }

    private static List<Cost> measureTakeovers(int homeCount) {
        Environment environment = new Environment(1, Environment.TraceLevel.NONE, System.out);
        Digester digester = new Digester(new byte[32]);
        List<Customer> customers = IntStream.range(0, homeCount)
                .mapToObj(index -> new Customer(index, "eu:" + index, digester.computeDigest("eu:" + index), 0))
                .toList();
        Scenario scenario = ScaleSimulation.createScenario(
                ScaleSimulation.createTopology(1, PARTITION_COUNT),
                new Scenario.Load(homeCount, 0, 100, 100, 0, 0, 0, 0, 0),
                List.of());
        Cluster cluster = new Cluster(environment, scenario, new Monitor(environment, customers));
        List<Cost> costs = new ArrayList<>();
        LogCapture.runCapturing(_ -> {}, () -> {
            cluster.nodes.forEach(SimulatedNode::start);
            environment.events.runForMillis(SETTLE_MILLIS);
            createCustomers(cluster, customers);
            while (costs.size() < TAKEOVER_COUNT) {
                environment.events.runForMillis(SETTLE_MILLIS);
                costs.add(loseFirstRegion(cluster));
                cluster.listNodes(0).getFirst().release();
            }
        });
        return costs;
    }

    private static void createCustomers(Cluster cluster, List<Customer> customers) {
        List<Response> responses = new ArrayList<>();
        for (int first = 0; first < customers.size(); first += CREATION_BATCH_SIZE) {
            for (Customer customer : customers.subList(first, first + CREATION_BATCH_SIZE)) {
                CreateCustomer.Builder creation =
                        CreateCustomer.newBuilder().setCustomerId(customer.id()).setHome(0);
                cluster.listClients(0)
                        .getFirst()
                        .submit(
                                customer.createRequest()
                                        .setCreateCustomer(creation)
                                        .build(),
                                null,
                                responses::add);
            }
            while (responses.size() < first + CREATION_BATCH_SIZE) {
                cluster.environment.events.runForMillis(10);
            }
        }
        assertThat(responses).noneMatch(Response::hasFailure);
    }

    private static Cost loseFirstRegion(Cluster cluster) {
        List<SimulatedNode> nodes = cluster.listNodes(0);
        List<SimulatedNode> survivors = nodes.subList(1, nodes.size());
        assertThat(countLeaderships(List.of(nodes.getFirst()))).isEqualTo(PARTITION_COUNT + 1);
        long syncCount = sumCounter(survivors, "log_syncs");
        long appliedChangeCount = sumCounter(survivors, "entries_applied");
        cluster.traffic.start();
        long frameCount = countFrames(cluster, survivors);
        nodes.getFirst().holdDown(true);
        cluster.environment.events.runForMillis(TAKEOVER_MILLIS);

        assertThat(countLeaderships(survivors)).isEqualTo((PARTITION_COUNT + 1) * Topology.REGION_COUNT);
        return new Cost(
                countFrames(cluster, survivors) - frameCount,
                sumCounter(survivors, "log_syncs") - syncCount,
                sumCounter(survivors, "entries_applied") - appliedChangeCount);
    }

    private static long countLeaderships(List<SimulatedNode> nodes) {
        return nodes.stream()
                .flatMap(node -> node.getShards().stream())
                .flatMap(shard -> shard.getStatus().getGroupsList().stream())
                .filter(GroupStatus::getLeading)
                .count();
    }

    private static long countFrames(Cluster cluster, List<SimulatedNode> nodes) {
        return cluster.traffic
                .countSentMessages(TrafficMeter.Kind.SHARD_FRAMES, nodes)
                .getSum();
    }

    private static long sumCounter(List<SimulatedNode> nodes, String name) {
        return nodes.stream()
                .flatMap(node -> node.getShards().stream())
                .mapToLong(shard -> shard.getStatus().getCountersOrDefault(name, 0))
                .sum();
    }
}

package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The headers of the unfinished erasures exceed the cache, so a shard that reads all in one step loses its leases. */
class MoveBacklogTest {
    private static final int ERASURE_COUNT = 3_000;
    private static final int CONCURRENT_CALL_COUNT = 50;
    private static final long READ_LATENCY_NANOS = 1_000_000;

    @Test
    void keepsLeadersThatInheritAndFinishManyErasures() {
        FaultScript.run(script -> {
            script.getNode(EU, 2).holdDown(false);
            startErasures(script);
            script.runForMillis(10_000);
            script.cluster.listNodes(EU).forEach(node -> node.machine.readLatencyNanos = READ_LATENCY_NANOS);

            script.getNode(EU, 0).crash(false);
            script.runForMillis(15_000);
            List<Long> expectedTerms = listTerms(script);
            script.runForMillis(10_000);

            assertThat(listTerms(script)).as("terms after the restart").isEqualTo(expectedTerms);
            script.write(EU, "key", "new");

            script.getNode(EU, 2).release();
            script.waitUntilSettled();
            expectedTerms = listTerms(script);
            script.waitUntil(() -> {
                script.runForMillis(500);
                return script.sumCounters(EU, "moves_done") >= ERASURE_COUNT;
            });

            assertThat(listTerms(script)).as("terms after the erasures").isEqualTo(expectedTerms);
        });
    }

    private static List<Long> listTerms(FaultScript script) {
        return script.listGroups(script.getNode(EU, 1)).stream()
                .map(GroupStatus::getTerm)
                .toList();
    }

    private static void startErasures(FaultScript script) {
        SplittableRandom random = new SplittableRandom(1);
        List<Customer> customers = IntStream.rangeClosed(1, ERASURE_COUNT)
                .mapToObj(index ->
                        new Customer(index, "eu:bulk-" + index, new Digest(random.nextLong(), random.nextLong()), EU))
                .toList();
        customers.forEach(customer -> script.cluster.monitor.unmarkedDigests.add(customer.digest()));
        callForEach(
                script,
                customers,
                customer -> customer.createRequest()
                        .setCreateCustomer(CreateCustomer.newBuilder().setCustomerId(customer.id())));
        callForEach(
                script, customers, customer -> customer.createRequest().setStartMove(StartMove.getDefaultInstance()));
    }

    private static void callForEach(
            FaultScript script, List<Customer> customers, Function<Customer, Request.Builder> requestFactory) {
        customers.stream()
                .map(customer -> script.startUnrecordedCall(
                        requestFactory.apply(customer).build()))
                .gather(Gatherers.windowFixed(CONCURRENT_CALL_COUNT))
                .forEach(calls -> assertThat(calls.stream().map(script::await)).noneMatch(Response::hasFailure));
    }
}
